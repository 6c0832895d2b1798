package sqlscan

import "unicode/utf8"

// HasASCIITrailingBytes reports whether a byte of a multibyte character of encoding can equal an ASCII character.
func HasASCIITrailingBytes(encoding string) bool {
	switch encoding {
	case "SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030", "JOHAB":
		return true
	default:
		return false
	}
}

// MaskTrailingBytes replaces each byte of a multibyte character that the lexer would take for a symbol, such as a backslash. It keeps all offsets.
func MaskTrailingBytes(sql, encoding string) string {
	if !HasASCIITrailingBytes(encoding) {
		return sql
	}
	masked, hasSingleByteKana := []byte(sql), encoding == "SJIS" || encoding == "SHIFT_JIS_2004"
	for index := 0; index+1 < len(masked); index++ {
		if first := masked[index]; first < utf8.RuneSelf || hasSingleByteKana && first >= 0xa1 && first <= 0xdf {
			continue
		}
		// A character of four bytes, in GB18030, has the form of two such pairs.
		index++
		if !isLetter(masked[index]) && !isDigit(masked[index]) {
			masked[index] = utf8.RuneSelf
		}
	}
	return string(masked)
}
