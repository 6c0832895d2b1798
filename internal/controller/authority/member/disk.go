package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	etcdDirectoryName = "etcd"
	// discardedDirectoryName keeps the latest data that a rejoin replaced.
	discardedDirectoryName = "etcd.discarded"
	stateFileName          = "member.json"
	watermarkInterval      = time.Second
)

// diskState is stored beside etcd's data, so that it is readable while etcd is not running.
//
// A member increments its own watermark once per second, first here and then in the authority,
// from which its peers copy it. A disk is old if a peer knows a greater watermark than it holds.
type diskState struct {
	FormatVersion int              `json:"format_version"`
	Name          string           `json:"name"`
	AuthorityID   authorityID      `json:"authority_id"`
	Watermarks    map[string]int64 `json:"watermarks"`
	// PeerURLs holds the latest membership by name, which supersedes the --peers flag.
	PeerURLs map[string]string `json:"peer_urls"`
	IsOld    bool              `json:"is_old,omitempty"`
}

// setAuthorityID forgets the watermarks of another authority.
func (state *diskState) setAuthorityID(id authorityID) {
	if state.AuthorityID != id {
		state.AuthorityID, state.Watermarks = id, map[string]int64{}
	}
}

type disk struct {
	directory string
	lock      *fileutil.LockedFile

	// writeMutex orders the writes. mutex is never held during one, since a peer waits for the state.
	writeMutex, mutex sync.Mutex
	state             diskState
}

func openDisk(directory, name string) (*disk, error) {
	if err := os.MkdirAll(directory, fileutil.PrivateDirMode); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(directory, "lock"), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another controller may be using: %w", directory, err)
	}
	d := &disk{directory: directory, lock: lock}
	d.state = diskState{FormatVersion: authority.FormatVersion, Name: name, AuthorityID: earlierAuthorityID, Watermarks: map[string]int64{}}
	content, err := os.ReadFile(filepath.Join(directory, stateFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if !d.hasData() {
			d.state.AuthorityID = noAuthorityID
		}
		return d, nil
	case err == nil:
		err = json.Unmarshal(content, &d.state)
	}
	if err == nil && (d.state.FormatVersion != authority.FormatVersion || d.state.Name != name) {
		err = fmt.Errorf("it belongs to controller %q and has format version %d, expected %q and %d",
			d.state.Name, d.state.FormatVersion, name, authority.FormatVersion)
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("read data directory %s: %w", directory, err)
	}
	return d, nil
}

func (d *disk) close() {
	_ = d.lock.Close() // The file has no content.
}

func (d *disk) hasData() bool {
	return wal.Exist(datadir.ToWALDir(filepath.Join(d.directory, etcdDirectoryName)))
}

// getState returns a value whose maps must not be modified.
func (d *disk) getState() diskState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state
}

func (d *disk) updateState(change func(*diskState)) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	next := d.getState()
	next.Watermarks = maps.Clone(next.Watermarks)
	change(&next)
	content, err := json.Marshal(next)
	if err != nil {
		return fmt.Errorf("encode %s: %w", stateFileName, err)
	}
	path := filepath.Join(d.directory, stateFileName)
	if err := renameio.WriteFile(path, content, fileutil.PrivateFileMode, renameio.WithTempDir(d.directory)); err != nil {
		return fmt.Errorf("write %s: %w", stateFileName, err)
	}
	if err := d.syncDirectory(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = next
	return nil
}

func (d *disk) syncDirectory() error {
	directory, err := os.Open(d.directory)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync data directory: %w", err)
	}
	return nil
}

func (d *disk) markOld() error {
	return d.updateState(func(state *diskState) { state.IsOld = true })
}

// discardData sets etcd's data aside, and continues the watermark from the greatest one that a peer in the authority with id knows.
func (d *disk) discardData(id authorityID, watermark int64) error {
	source, target := filepath.Join(d.directory, etcdDirectoryName), filepath.Join(d.directory, discardedDirectoryName)
	if fileutil.Exist(source) {
		if err := errors.Join(os.RemoveAll(target), os.Rename(source, target), d.syncDirectory()); err != nil {
			return fmt.Errorf("set the old data aside: %w", err)
		}
	}
	return d.updateState(func(state *diskState) {
		state.IsOld = false
		state.setAuthorityID(id)
		state.Watermarks[state.Name] = max(state.Watermarks[state.Name], watermark)
	})
}

func (m *Member) maintainWatermarks(ctx context.Context, store *authority.Store) {
	for authority.Sleep(ctx, watermarkInterval) {
		if m.isSecondAuthority(store) {
			m.etcd.Server.Stop()
			return
		}
		if err := m.advanceWatermark(ctx, store); err != nil && ctx.Err() == nil {
			slog.Warn("cannot advance the disk's watermark", "error", err)
		}
	}
}

func (m *Member) advanceWatermark(ctx context.Context, store *authority.Store) error {
	err := m.disk.updateState(func(state *diskState) {
		state.Watermarks = m.getWatermarks()
		state.Watermarks[state.Name]++
		state.PeerURLs = map[string]string{}
		for _, peer := range m.etcd.Server.Cluster().Members() {
			if peer.IsStarted() {
				state.PeerURLs[peer.Name] = peer.PeerURLs[0]
			}
		}
	})
	if err != nil {
		return err
	}
	counter := m.disk.getState().Watermarks[m.config.Name]
	_, err = store.Watermarks.Update(ctx, m.config.Name, func(watermark *authorityv1.Watermark) error {
		watermark.Counter = max(watermark.GetCounter(), counter)
		return nil
	})
	return err
}

// getWatermarks returns the greatest watermark that this member knows of each member.
func (m *Member) getWatermarks() map[string]int64 {
	watermarks := maps.Clone(m.disk.getState().Watermarks)
	if store := m.store.Load(); store != nil {
		for name, entry := range store.Watermarks.List() {
			watermarks[name] = max(watermarks[name], entry.Value.GetCounter())
		}
	}
	return watermarks
}
