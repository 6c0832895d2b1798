// Package idrangetest provides an idrange.Store for tests that run without an authority.
package idrangetest

import (
	"context"
	"sync"
)

// Store keeps the ledger in memory. The zero value is empty.
type Store struct {
	mutex sync.Mutex
	// Value is the ledger.
	Value []byte
	// AfterUpdate, if set, runs once, after the next update. Its error simulates a crash at that point.
	AfterUpdate func() error
}

// Update implements idrange.Store.
func (s *Store) Update(_ context.Context, compute func([]byte) ([]byte, error)) error {
	s.mutex.Lock()
	next, err := compute(s.Value)
	if err != nil {
		s.mutex.Unlock()
		return err
	}
	s.Value = next
	hook := s.AfterUpdate
	s.AfterUpdate = nil
	s.mutex.Unlock()
	if hook != nil {
		return hook()
	}
	return nil
}
