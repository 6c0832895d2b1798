package pg

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
)

const (
	// escapeBase plus the value of a byte is the private-use character that stands for that byte.
	escapeBase = 0x10FE00
	// maxCharacterBytes is the longest character of any server encoding.
	maxCharacterBytes = 4
	// noConversion is the client_encoding under which the server sends and accepts its own bytes.
	noConversion = "SQL_ASCII"
)

// Encoding converts between the text of a database that is not UTF8 and the UTF-8 of Go strings.
// Unlike the server's conversion it is lossless: a byte that has no Unicode equivalent, or belongs to
// the second code of a character, becomes a private-use character. A nil Encoding is that of a UTF8 database.
type Encoding struct {
	name       string
	characters map[string]rune
	codes      map[rune]string
}

// Decode returns the UTF-8 form of text in the database's encoding.
func (encoding *Encoding) Decode(text []byte) []byte {
	if encoding == nil {
		return text
	}
	decoded := make([]byte, 0, len(text))
	for len(text) > 0 {
		character, byteCount := encoding.decodeCharacter(text)
		decoded, text = utf8.AppendRune(decoded, character), text[byteCount:]
	}
	return decoded
}

func (encoding *Encoding) decodeCharacter(text []byte) (character rune, byteCount int) {
	if text[0] < utf8.RuneSelf {
		return rune(text[0]), 1
	}
	// SQL_ASCII stores what its clients send, so UTF-8 names stay UTF-8.
	if encoding.name == noConversion {
		character, byteCount = utf8.DecodeRune(text)
		if byteCount > 1 && !isEscape(character) {
			return character, byteCount
		}
	}
	for byteCount = 1; byteCount <= min(maxCharacterBytes, len(text)); byteCount++ {
		if character, isMapped := encoding.characters[string(text[:byteCount])]; isMapped {
			return character, byteCount
		}
	}
	return escapeBase + rune(text[0]), 1
}

func isEscape(character rune) bool {
	return escapeBase+utf8.RuneSelf <= character && character <= escapeBase+0xff
}

// Encode is the inverse of Decode.
func (encoding *Encoding) Encode(text []byte) ([]byte, error) {
	if encoding == nil {
		return text, nil
	}
	encoded := make([]byte, 0, len(text))
	for _, character := range string(text) {
		switch {
		case isEscape(character):
			encoded = append(encoded, byte(character-escapeBase))
		case character < utf8.RuneSelf || encoding.name == noConversion:
			encoded = utf8.AppendRune(encoded, character)
		case encoding.codes[character] != "":
			encoded = append(encoded, encoding.codes[character]...)
		default:
			return nil, fmt.Errorf("character %q has no equivalent in the database's encoding %s", character, encoding.name)
		}
	}
	return encoded, nil
}

// codeTableSQL lists, as hexadecimal "code:UTF-8" pairs, the characters that the server converts
// to UTF8 and back unchanged. Every multibyte server encoding with such a conversion is an EUC.
const codeTableSQL = `DO $$
DECLARE
	name name := getdatabaseencoding();
	max_length integer := pg_encoding_max_length(pg_char_to_encoding(name));
	code bytea;
	converted bytea;
	pairs text[] := '{}';
BEGIN
	FOR code IN
		SELECT decode(prefix || to_hex(last_byte), 'hex') FROM generate_series(128, 255) last_byte, (
			SELECT '' WHERE max_length = 1
			UNION ALL SELECT '8e' WHERE max_length > 1
			UNION ALL SELECT plane || to_hex(first_byte) FROM generate_series(161, 254) first_byte,
				unnest(CASE WHEN name = 'EUC_TW' THEN '{"", 8ea2, 8ea3, 8ea4, 8ea5, 8ea6, 8ea7}' ELSE '{"", 8f}' END::text[]) plane WHERE max_length > 1
		) prefixes(prefix)
	LOOP
		BEGIN
			converted := convert(code, name, 'UTF8');
			IF convert(converted, 'UTF8', name) = code THEN
				pairs := array_append(pairs, encode(code, 'hex') || ':' || encode(converted, 'hex'));
			END IF;
		EXCEPTION WHEN data_exception THEN
		END;
	END LOOP;
	PERFORM set_config('cellshift.code_table', array_to_string(pairs, ' '), true);
END $$;
SELECT current_setting('cellshift.code_table')`

// encodings caches each *Encoding by its name.
var encodings sync.Map

// readEncoding returns the encoding of conn's database, which must not be UTF8.
func readEncoding(ctx context.Context, conn *pgx.Conn) (*Encoding, error) {
	name := conn.PgConn().ParameterStatus("server_encoding")
	if cached, isCached := encodings.Load(name); isCached {
		return cached.(*Encoding), nil
	}
	encoding := &Encoding{name: name, characters: map[string]rune{}, codes: map[rune]string{}}
	if name == noConversion {
		return encoding, nil
	}
	results, err := conn.PgConn().Exec(ctx, codeTableSQL).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("read the characters of encoding %s: %w", name, err)
	}
	for pair := range strings.FieldsSeq(string(results[len(results)-1].Rows[0][0])) {
		codeText, convertedText, _ := strings.Cut(pair, ":")
		code, _ := hex.DecodeString(codeText) // codeTableSQL yields only hexadecimal digits.
		converted, _ := hex.DecodeString(convertedText)
		character, byteCount := utf8.DecodeRune(converted)
		if byteCount == len(converted) && byteCount > 1 && !isEscape(character) {
			encoding.characters[string(code)], encoding.codes[character] = character, string(code)
		}
	}
	encodings.Store(name, encoding)
	return encoding, nil
}
