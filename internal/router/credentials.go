package router

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/xdg-go/scram"

	"github.com/cellshift/cellshift/internal/router/pool"
)

const scramIterationCount = 4096

// ParseUsers parses lines of the form user:password. It skips empty lines and those that start with #.
func ParseUsers(content string) ([]pool.User, error) {
	var users []pool.User
	for index, line := range strings.Split(content, "\n") {
		line = strings.TrimSuffix(line, "\r")
		if strings.TrimSpace(line) == "" || line[0] == '#' {
			continue
		}
		name, password, _ := strings.Cut(line, ":")
		if name == "" || password == "" {
			return nil, fmt.Errorf("line %d: expected user:password", index+1)
		}
		users = append(users, pool.User{Name: name, Password: password})
	}
	return users, nil
}

type credential struct {
	user     pool.User
	verifier scram.StoredCredentials
}

// credentialStore holds the SCRAM verifiers of the configured users.
type credentialStore struct {
	credentials map[string]credential
	saltKey     string
}

func newCredentialStore(users []pool.User) (*credentialStore, error) {
	if len(users) == 0 {
		return nil, errors.New("no user is configured")
	}
	store := &credentialStore{credentials: map[string]credential{}, saltKey: rand.Text()}
	for _, user := range users {
		if _, isDuplicate := store.credentials[user.Name]; isDuplicate {
			return nil, fmt.Errorf("user %q is configured twice", user.Name)
		}
		client, err := scram.SHA256.NewClient("", user.Password, "")
		if err != nil {
			// Like PostgreSQL, use the bytes of a password that SASLprep rejects.
			if client, err = scram.SHA256.NewClientUnprepped("", user.Password, ""); err != nil {
				return nil, fmt.Errorf("password of user %q is unusable", user.Name)
			}
		}
		verifier, err := client.GetStoredCredentialsWithError(store.getKeyFactors(user.Name))
		if err != nil {
			return nil, fmt.Errorf("derive verifier of user %q: %w", user.Name, err)
		}
		store.credentials[user.Name] = credential{user, verifier}
	}
	return store, nil
}

func (s *credentialStore) getKeyFactors(name string) scram.KeyFactors {
	hash := hmac.New(sha256.New, []byte(s.saltKey))
	hash.Write([]byte(name))
	return scram.KeyFactors{Salt: string(hash.Sum(nil)[:16]), Iters: scramIterationCount}
}

// findCredential gives an unknown user a verifier that no password matches, so
// that the exchange does not reveal which users exist.
func (s *credentialStore) findCredential(name string) credential {
	if known, ok := s.credentials[name]; ok {
		return known
	}
	key := sha256.Sum256([]byte(rand.Text()))
	return credential{verifier: scram.StoredCredentials{KeyFactors: s.getKeyFactors(name), StoredKey: key[:], ServerKey: key[:]}}
}
