package auth

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const verifierPrefix = Mechanism + "$"

var (
	// verifierPattern matches a value of pg_authid.rolpassword.
	verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d{1,9}):([^$]+)\$([^:]+):(.+)$`)
	md5Pattern      = regexp.MustCompile(`^md5[0-9a-f]{32}$`)
	// quotedLinePattern matches a line of PgBouncer's auth_file, in which a third field has no meaning.
	quotedLinePattern = regexp.MustCompile(`^"((?:[^"]|"")+)"\s+"((?:[^"]|"")+)"(?:\s.*)?$`)
	// ambiguousLinePattern matches an unquoted line that is more probably in another format: one with
	// another separator before the first colon, with a quoted secret, or with the five fields of .pgpass.
	ambiguousLinePattern = regexp.MustCompile(`^[^:]*[|,;="']|^[^:]*\s[^:\s]|^[^:]*:\s*(".*"|'.*')$|^[^:]*:(\d+|\*):[^:]+:[^:]+:`)

	errLineFormat = errors.New(`expected user:password or user:verifier, or "user" "password" if either has spaces, quotes or separators`)
)

// entry is one line of a users file. It has either a password or a verifier.
type entry struct {
	password string
	verifier scram.StoredCredentials
}

// parseUsersFile parses lines of the form user:secret or "user" "secret". It skips empty lines and those
// that start with # or a semicolon. Its errors contain no part of a line, which can be a password.
func parseUsersFile(content []byte) (map[string]entry, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	entries := map[string]entry{}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		name, secret, err := splitLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if _, isDuplicate := entries[name]; isDuplicate {
			return nil, fmt.Errorf("line %d: the user also has an earlier line", index+1)
		}
		entries[name], err = parseSecret(secret)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("no user is configured")
	}
	return entries, nil
}

func splitLine(line string) (name, secret string, err error) {
	if fields := quotedLinePattern.FindStringSubmatch(line); fields != nil {
		return strings.ReplaceAll(fields[1], `""`, `"`), strings.ReplaceAll(fields[2], `""`, `"`), nil
	}
	name, secret, _ = strings.Cut(line, ":")
	name, secret = strings.TrimSpace(name), strings.TrimSpace(secret)
	if name == "" || secret == "" || strings.Contains(name, verifierPrefix) || ambiguousLinePattern.MatchString(line) {
		return "", "", errLineFormat
	}
	return name, secret, nil
}

func parseSecret(secret string) (entry, error) {
	if md5Pattern.MatchString(secret) {
		return entry{}, errors.New("an MD5 hash is not supported: use a SCRAM-SHA-256 verifier")
	}
	// A verifier with other text before it must not become a password, which every reader of pg_authid would know.
	if !strings.Contains(secret, verifierPrefix) {
		return entry{password: secret}, nil
	}
	malformed := errors.New("malformed verifier: expected SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY, as in pg_authid.rolpassword")
	fields := verifierPattern.FindStringSubmatch(secret)
	if fields == nil {
		return entry{}, malformed
	}
	iterationCount, countErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverErr := base64.StdEncoding.DecodeString(fields[4])
	if errors.Join(countErr, saltErr, storedErr, serverErr) != nil || iterationCount < 1 || len(storedKey) != sha256.Size || len(serverKey) != sha256.Size {
		return entry{}, malformed
	}
	return entry{verifier: scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: iterationCount}, StoredKey: storedKey, ServerKey: serverKey,
	}}, nil
}
