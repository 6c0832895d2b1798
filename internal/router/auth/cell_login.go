package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/cellshift/cellshift/internal/pg"
)

const maxLoginMessageSize = 10000

var challengePattern = regexp.MustCompile(`^r=([^,]+),s=([^,]+),i=(\d+)`)

// OpenConnection logs in as the user. If the cell rejects the current secret, it tries the previous one, which a cell has until its role is altered.
func (u *User) OpenConnection(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	var firstRefusal error
	for _, password := range u.getPasswords() {
		attempt := config.Copy()
		u.configureLogin(attempt, password)
		conn, err := pgconn.ConnectConfig(ctx, attempt)
		if !pg.HasCode(err, pgerrcode.InvalidPassword) {
			return conn, err
		}
		firstRefusal = cmp.Or(firstRefusal, err)
	}
	return nil, firstRefusal
}

func (u *User) configureLogin(config *pgconn.Config, password string) {
	config.User, config.Password = u.Name, password
	if config.Password != "" {
		return
	}
	// pgconn can derive SCRAM keys only from a password, so the exchange runs below it.
	config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(&keyLoginReader{user: u, reader: reader, writer: writer}, writer)
	}
}

// keyLoginReader answers the server's request for SCRAM with a client key, and passes on all later input.
type keyLoginReader struct {
	user        *User
	reader      io.Reader
	writer      io.Writer
	isCompleted bool
}

func (r *keyLoginReader) Read(buffer []byte) (int, error) {
	if !r.isCompleted {
		r.isCompleted = true
		unhandled, err := r.logIn()
		if err != nil {
			return 0, err
		}
		r.reader = io.MultiReader(bytes.NewReader(unhandled), r.reader)
	}
	return r.reader.Read(buffer)
}

// logIn returns the first message that is not part of a SCRAM exchange, such as an error, if it has read one.
func (r *keyLoginReader) logIn() (unhandled []byte, err error) {
	message, err := r.readMessage()
	if err != nil {
		return nil, err
	}
	if isRequest(message, pgproto3.AuthTypeCleartextPassword) || isRequest(message, pgproto3.AuthTypeMD5Password) {
		return nil, r.newError("the cell asks for a password, but the users file has a verifier: use scram-sha-256 in pg_hba.conf")
	}
	if !isRequest(message, pgproto3.AuthTypeSASL) {
		return message, nil
	}
	nonce := rand.Text()
	clientFirstBare := "n=,r=" + nonce
	message, err = r.exchangeMessage(&pgproto3.SASLInitialResponse{AuthMechanism: Mechanism, Data: []byte("n,," + clientFirstBare)})
	if err != nil || !isRequest(message, pgproto3.AuthTypeSASLContinue) {
		return message, err
	}
	challenge := getRequestData(message)
	serverNonce, factors, isValid := parseChallenge(challenge)
	if !isValid || !strings.HasPrefix(serverNonce, nonce) {
		return nil, r.newError("the cell sent a malformed SCRAM challenge")
	}
	keys, isKnown := r.user.findKeys(factors)
	if !isKnown {
		return nil, r.newError("the role's verifier on the cell differs from that in the users file: set the same one with ALTER ROLE ... PASSWORD")
	}
	withoutProof := "c=biws,r=" + serverNonce
	authMessage := clientFirstBare + "," + challenge + "," + withoutProof
	storedKey := sha256.Sum256(keys.clientKey)
	proof := base64.StdEncoding.EncodeToString(xorSignature(keys.clientKey, storedKey[:], authMessage))
	message, err = r.exchangeMessage(&pgproto3.SASLResponse{Data: []byte(withoutProof + ",p=" + proof)})
	if err != nil || message[0] == 'E' {
		return message, err
	}
	expected := "v=" + base64.StdEncoding.EncodeToString(computeHMAC(keys.serverKey, authMessage))
	if !isRequest(message, pgproto3.AuthTypeSASLFinal) || !hmac.Equal([]byte(getRequestData(message)), []byte(expected)) {
		return nil, r.newError("the cell did not prove that it has the role's verifier")
	}
	return nil, nil
}

func parseChallenge(challenge string) (nonce string, factors scram.KeyFactors, isValid bool) {
	fields := challengePattern.FindStringSubmatch(challenge)
	if fields == nil {
		return "", factors, false
	}
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	iterationCount, countErr := strconv.Atoi(fields[3])
	return fields[1], scram.KeyFactors{Salt: string(salt), Iters: iterationCount}, saltErr == nil && countErr == nil
}

func (r *keyLoginReader) exchangeMessage(response pgproto3.FrontendMessage) ([]byte, error) {
	encoded, err := response.Encode(nil)
	if err != nil {
		return nil, err
	}
	if _, err := r.writer.Write(encoded); err != nil {
		return nil, err
	}
	return r.readMessage()
}

// readMessage returns one message with its header, and reads nothing beyond it.
func (r *keyLoginReader) readMessage() ([]byte, error) {
	header := make([]byte, 5)
	if _, err := io.ReadFull(r.reader, header); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length < 4 || length > maxLoginMessageSize {
		return nil, fmt.Errorf("login message has length %d, expected 4 to %d", length, maxLoginMessageSize)
	}
	body := make([]byte, length-4)
	_, err := io.ReadFull(r.reader, body)
	return slices.Concat(header, body), err
}

func (r *keyLoginReader) newError(cause string) error {
	return &pgconn.PgError{
		Severity: "FATAL", Code: pgerrcode.InvalidPassword, Message: fmt.Sprintf("cannot log in as %q: %s", r.user.Name, cause),
	}
}

func isRequest(message []byte, authType uint32) bool {
	return message[0] == 'R' && len(message) >= 9 && binary.BigEndian.Uint32(message[5:]) == authType
}

func getRequestData(message []byte) string { return string(message[9:]) }
