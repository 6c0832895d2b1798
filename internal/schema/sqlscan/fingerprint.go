package sqlscan

import "hash/maphash"

// maxFingerprintTokens bounds the time for a long text.
const maxFingerprintTokens = 256

// WriteFingerprint adds the keywords and names at the start of the statement sql to hash.
func WriteFingerprint(hash *maphash.Hash, sql string, hasBackslashEscapes bool) {
	tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
	for range maxFingerprintTokens {
		current := tokens.readToken()
		if current.kind == tokenEnd {
			return
		}
		if current.isName() {
			_, _ = hash.WriteString(current.text) // A hash cannot fail.
			_ = hash.WriteByte(0)
		}
	}
}
