package authority

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
)

// A backup file is backupHeader, a salt, and a Backup message encrypted with AES-256-GCM.
const (
	backupHeader  = "cellshift backup 1\n"
	saltSize      = 16
	keySize       = 32
	keyIterations = 600_000
)

// WriteConcurrency is the number of concurrent writes of a bulk operation. etcd syncs them together.
const WriteConcurrency = 64

// ReadBackup reads the durable records as of one revision.
func (s *Store) ReadBackup(ctx context.Context) (*authorityv1.Backup, error) {
	revision, err := s.readRevision(ctx)
	if err != nil {
		return nil, err
	}
	backup := &authorityv1.Backup{FormatVersion: FormatVersion}
	var failures []error
	backup.Tenants = readValues(ctx, s.Tenants, revision, &failures)
	backup.Cells = readValues(ctx, s.Cells, revision, &failures)
	backup.AuditEvents = readValues(ctx, s.AuditEvents, revision, &failures)
	backup.EarlierMoves = readValues(ctx, s.EarlierMoves, revision, &failures)
	backup.Tenancy = readValues(ctx, s.Tenancy.table, revision, &failures)[""]
	backup.Ledger = readValues(ctx, s.IDAllocations.table, revision, &failures)[""]
	backup.Settings = readValues(ctx, s.Settings.table, revision, &failures)[""]
	backup.TypeOverrides = readValues(ctx, s.TypeOverrides.table, revision, &failures)[""]
	return backup, errors.Join(failures...)
}

func readValues[M Record](ctx context.Context, table *Table[M], revision int64, failures *[]error) map[string]M {
	entries, err := table.readAll(ctx, revision)
	*failures = append(*failures, err)
	values := make(map[string]M, len(entries))
	for key, entry := range entries {
		values[key] = entry.Value
	}
	return values
}

// EncodeBackup returns the content of a backup file.
func EncodeBackup(backup *authorityv1.Backup, passphrase string) ([]byte, error) {
	plaintext, err := proto.Marshal(backup)
	if err != nil {
		return nil, fmt.Errorf("encode backup: %w", err)
	}
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // It never fails.
	aead, err := newBackupCipher(passphrase, salt)
	if err != nil {
		return nil, err
	}
	return aead.Seal(append([]byte(backupHeader), salt...), nil, plaintext, nil), nil
}

// DecodeBackup is the inverse of EncodeBackup.
func DecodeBackup(file []byte, passphrase string) (*authorityv1.Backup, error) {
	body, hasHeader := bytes.CutPrefix(file, []byte(backupHeader))
	if !hasHeader || len(body) < saltSize {
		return nil, NewError(ErrInvalidArgument, "the file is not a Cellshift backup of format version %d", FormatVersion)
	}
	aead, err := newBackupCipher(passphrase, body[:saltSize])
	if err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(nil, nil, body[saltSize:], nil)
	if err != nil {
		return nil, NewError(ErrInvalidArgument,
			"the backup is damaged, or was encrypted with another key: start the controllers with the CELLSHIFT_BACKUP_KEY, or else the CELLSHIFT_TOKEN, that was in use")
	}
	backup := &authorityv1.Backup{}
	if err := proto.Unmarshal(plaintext, backup); err != nil {
		return nil, fmt.Errorf("decode backup: %w", err)
	}
	return backup, nil
}

func newBackupCipher(passphrase string, salt []byte) (cipher.AEAD, error) {
	key, err := pbkdf2.Key(sha256.New, passphrase, salt, keyIterations, keySize)
	if err != nil {
		return nil, fmt.Errorf("derive backup key: %w", err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("create backup cipher: %w", err)
	}
	return cipher.NewGCMWithRandomNonce(block)
}
