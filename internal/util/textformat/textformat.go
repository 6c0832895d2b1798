// Package textformat formats quantities, tables and untrusted text for a terminal.
package textformat

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// FormatCount returns count with thousands separators.
func FormatCount(count int64) string { return humanize.Comma(count) }

// FormatBytes returns byteCount in binary units, such as "1.5 GiB".
func FormatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// FormatMilliseconds returns a duration with a precision that suits its size.
func FormatMilliseconds(milliseconds float64) string {
	switch {
	case milliseconds > 0 && milliseconds < 10:
		return fmt.Sprintf("%.1f ms", milliseconds)
	case milliseconds < 1000:
		return fmt.Sprintf("%.0f ms", milliseconds)
	case milliseconds < 60_000:
		return fmt.Sprintf("%.1f s", milliseconds/1000)
	default:
		return time.Duration(milliseconds * float64(time.Millisecond)).Round(time.Second).String()
	}
}

// FormatSeconds is FormatMilliseconds for a duration in seconds.
func FormatSeconds(seconds float64) string { return FormatMilliseconds(seconds * 1000) }

// EscapeLine replaces control characters with Go escape sequences, so that text from a
// database can neither span lines nor send commands to the terminal.
func EscapeLine(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// EscapeText is EscapeLine for each line of text.
func EscapeText(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = EscapeLine(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, "\n")
}

var shellSafePattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// QuoteArgument returns argument as one word of a POSIX shell command.
func QuoteArgument(argument string) string {
	if shellSafePattern.MatchString(argument) {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}

// FormatCommand returns the shell command `cellshift subcommand operand flags...`. An operand that starts with a dash follows the flags and `--`.
func FormatCommand(subcommand, operand string, flags ...string) string {
	arguments := slices.Concat([]string{operand}, flags)
	if strings.HasPrefix(operand, "-") {
		arguments = slices.Concat(flags, []string{"--", operand})
	}
	command := "cellshift " + subcommand
	for _, argument := range arguments {
		command += " " + QuoteArgument(argument)
	}
	return EscapeLine(command)
}

// WriteTable writes header and rows in aligned columns. Every value is escaped with EscapeLine.
func WriteTable(out io.Writer, header []string, rows [][]string) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, row := range rows {
		values := make([]string, len(row))
		for index, value := range row {
			values[index] = EscapeLine(value)
		}
		fmt.Fprintln(table, strings.Join(values, "\t"))
	}
	_ = table.Flush() // As with fmt.Fprintln, an error of out has no other destination.
}
