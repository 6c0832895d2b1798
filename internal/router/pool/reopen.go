package pool

// Reopen replaces a backend whose process has state that no reset undoes. Its client must need none of its state. The new one takes
// its place in the pool, so no other client can get it first, and needs a hand-over. After an error, the caller holds neither.
func (b *Backend) Reopen(statementNames *SettingNames) (*Backend, error) {
	if b.needsHandOver {
		// The check can return the backend to its previous client.
		if err := b.RunHandOver(DefaultSettings); err != nil {
			return nil, err
		}
	}
	p := b.pool
	// On a shared backend, each of the client's requests could need this.
	b.lease.client.needsOwnBackend = true
	_ = b.Close() // It has no transaction.
	opened, err := p.openCheckedBackend()
	if err != nil {
		b.Discard()
		return nil, err
	}
	opened.pool = p
	if err = opened.readDefinedSettings(statementNames); err == nil {
		err = p.swapBackends(b, opened)
	}
	if err != nil {
		_ = opened.Close() // err is the cause.
		b.Discard()
		return nil, err
	}
	return opened, nil
}

func (p *Pool) swapBackends(closed, opened *Backend) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isInPool := p.backends[closed]; !isInPool {
		return ErrUnavailable
	}
	delete(p.backends, closed)
	closed.setReserved(false)
	p.backends[opened] = struct{}{}
	opened.generation, opened.releasedAt, opened.activatedAt = closed.generation, closed.releasedAt, closed.activatedAt
	opened.quota, opened.lease, opened.needsHandOver = closed.quota, closed.lease, true
	opened.lease.backend = opened
	if opened.generation == p.generation {
		p.loginNames.AddNames(opened.defined.names)
	}
	return nil
}
