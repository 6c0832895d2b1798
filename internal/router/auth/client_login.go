package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"strings"

	"github.com/xdg-go/scram"
)

// ErrWrongPassword is the result for both a wrong password and an unknown user.
var ErrWrongPassword = errors.New("password authentication failed")

// Login is the server's side of one client's SCRAM exchange.
type Login struct {
	user         *User
	verifier     scram.StoredCredentials
	conversation *scram.ServerConversation
	// Challenge is the server-first-message.
	Challenge string
	// clientFirstBare is the client-first-message without its GS2 header.
	clientFirstBare string
}

// BeginLogin answers a client-first-message. An error means that the message is malformed.
func (s *Store) BeginLogin(userName, clientFirst string) (*Login, error) {
	login := &Login{}
	login.user, login.verifier = s.findUser(userName)
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return login.verifier, nil })
	if err != nil {
		return nil, err
	}
	login.conversation = server.NewConversation()
	login.Challenge, err = login.conversation.Step(clientFirst)
	if err != nil {
		return nil, err
	}
	_, afterBindingFlag, _ := strings.Cut(clientFirst, ",")
	_, login.clientFirstBare, _ = strings.Cut(afterBindingFlag, ",")
	return login, nil
}

// Finish checks a client-final-message, and returns the user and the server-final-message.
func (l *Login) Finish(clientFinal string) (*User, string, error) {
	serverFinal, err := l.conversation.Step(clientFinal)
	if err != nil || !l.conversation.Valid() {
		return nil, "", ErrWrongPassword
	}
	withoutProof, encodedProof, _ := strings.Cut(clientFinal, ",p=")
	proof, err := base64.StdEncoding.DecodeString(encodedProof)
	if err != nil {
		return nil, "", ErrWrongPassword
	}
	clientKey := xorSignature(proof, l.verifier.StoredKey, l.clientFirstBare+","+l.Challenge+","+withoutProof)
	// All sessions of the user depend on this key, so an unusual message must not replace it with a wrong one.
	if storedKey := sha256.Sum256(clientKey); subtle.ConstantTimeCompare(storedKey[:], l.verifier.StoredKey) != 1 {
		return nil, "", ErrWrongPassword
	}
	l.user.addKeys(l.verifier.KeyFactors, keyPair{clientKey, l.verifier.ServerKey})
	return l.user, serverFinal, nil
}

// xorSignature converts a client key to a proof, or a proof to the client key (RFC 5802, section 3).
func xorSignature(value, storedKey []byte, authMessage string) []byte {
	result := computeHMAC(storedKey, authMessage)
	subtle.XORBytes(result, result, value)
	return result
}
