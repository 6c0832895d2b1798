// Package auth authenticates clients with SCRAM-SHA-256, and logs the router in to cells as the same role.
//
// A users file has a password or a verifier for each role. A verifier alone cannot log in
// to a cell, so the router recovers the client key from the proof of a client that has logged in.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/xdg-go/scram"
)

const (
	// Mechanism is the only SASL mechanism that the router offers.
	Mechanism = "SCRAM-SHA-256"

	scramIterationCount = 4096
)

// User is a database role. Its address is stable across reloads, so open sessions and pools see a new secret.
type User struct {
	Name string

	mutex sync.Mutex
	// passwords has the current password, and then the one before it, if any. An empty one stands for a verifier in the users file.
	passwords []string
	// keys has the keys of each verifier with which a client has logged in. A cell's salt selects
	// one, so the cells need not change a password at the same time.
	keys map[scram.KeyFactors]keyPair
}

type keyPair struct{ clientKey, serverKey []byte }

// Store holds the users of the latest valid users file. It is safe for concurrent use.
type Store struct {
	saltKey string

	mutex     sync.Mutex
	verifiers map[string]scram.StoredCredentials
	// users keeps removed users, whose sessions continue, as they do in PostgreSQL.
	users map[string]*User
}

// NewStore returns a store with no users.
func NewStore() *Store { return &Store{saltKey: rand.Text(), users: map[string]*User{}} }

// Load replaces the users with those of a users file. After an error, nothing has changed.
func (s *Store) Load(content []byte) error {
	entries, err := parseUsersFile(content)
	if err != nil {
		return err
	}
	verifiers := map[string]scram.StoredCredentials{}
	for name, entry := range entries {
		verifiers[name] = entry.verifier
		if entry.password == "" {
			continue
		}
		verifiers[name], err = deriveVerifier(entry.password, s.getKeyFactors(name))
		if err != nil {
			return fmt.Errorf("derive the verifier of user %q: %w", name, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verifiers = verifiers
	for name, entry := range entries {
		if s.users[name] == nil {
			s.users[name] = &User{Name: name, keys: map[scram.KeyFactors]keyPair{}}
		}
		s.users[name].setPassword(entry.password)
	}
	return nil
}

// ListUsers returns the users of the latest users file, in the order of their names.
func (s *Store) ListUsers() []*User {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var users []*User
	for _, name := range slices.Sorted(maps.Keys(s.verifiers)) {
		users = append(users, s.users[name])
	}
	return users
}

func deriveVerifier(password string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		// Like PostgreSQL, use the bytes of a password that SASLprep rejects.
		client, err = scram.SHA256.NewClientUnprepped("", password, "")
	}
	if err != nil {
		return scram.StoredCredentials{}, err
	}
	return client.GetStoredCredentialsWithError(factors)
}

func (s *Store) getKeyFactors(name string) scram.KeyFactors {
	return scram.KeyFactors{Salt: string(computeHMAC([]byte(s.saltKey), name)[:16]), Iters: scramIterationCount}
}

// findUser gives an unknown user a verifier that no password matches, so
// that the exchange does not reveal which users exist.
func (s *Store) findUser(name string) (*User, scram.StoredCredentials) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if verifier, isKnown := s.verifiers[name]; isKnown {
		return s.users[name], verifier
	}
	key := sha256.Sum256([]byte(rand.Text()))
	return nil, scram.StoredCredentials{KeyFactors: s.getKeyFactors(name), StoredKey: key[:], ServerKey: key[:]}
}

func (u *User) setPassword(password string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.passwords) == 0 || u.passwords[0] != password {
		u.passwords = append([]string{password}, u.passwords[:min(1, len(u.passwords))]...)
	}
}

func (u *User) getPasswords() []string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.passwords
}

func (u *User) addKeys(factors scram.KeyFactors, keys keyPair) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.keys[factors] = keys
}

func (u *User) findKeys(factors scram.KeyFactors) (keyPair, bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	keys, isKnown := u.keys[factors]
	return keys, isKnown
}

func computeHMAC(key []byte, text string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(text))
	return hash.Sum(nil)
}
