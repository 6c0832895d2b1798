// Package batchfile reads a list of moves from a CSV file, as a person or a spreadsheet writes it.
package batchfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

// MaxFileBytes admits a move for each of 100,000 tenants, with a note.
const MaxFileBytes = 16 << 20

type column string

const (
	columnTenant       column = "tenant"
	columnTarget       column = "to"
	columnCutover      column = "cutover"
	columnCutoverStart column = "cutover_start"
	columnCutoverEnd   column = "cutover_end"
	columnOnCollision  column = "on_collision"
	columnPriority     column = "priority"
	columnNote         column = "note"

	delimiters = ",;\t|"
)

var (
	knownColumns      = []column{columnTenant, columnTarget, columnCutover, columnCutoverStart, columnCutoverEnd, columnOnCollision, columnPriority, columnNote}
	lineEndingPattern = regexp.MustCompile(`\r*\n|\r`)
)

// Parse returns a request for each row of content. Options that a row leaves empty come from defaults.
//
// The header is the first line that names the columns tenant and to; it also determines the
// delimiter. Lines above it and empty rows are skipped. Errors name the line and the value.
func Parse(content []byte, defaults *cellshiftv1.MoveOptions) ([]*cellshiftv1.StartMoveRequest, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content)
	if err != nil {
		return nil, fmt.Errorf("decode the file: %w", err)
	}
	lines := lineEndingPattern.Split(string(decoded), -1)
	headerIndex, delimiter, columns := findHeader(lines)
	if columns == nil {
		return nil, errors.New(`found no header: expected a line such as "tenant,to", in UTF-8`)
	}
	if err := checkColumns(columns); err != nil {
		return nil, fmt.Errorf("line %d: %w", headerIndex+1, err)
	}
	// The reader skips empty lines but counts them, so that its line numbers are those of the file.
	clear(lines[:headerIndex+1])
	return parseRows(newReader(strings.Join(lines, "\n"), delimiter), columns, defaults)
}

func newReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = delimiter != '\t' // With tabs it would also drop empty values.
	return reader
}

// findHeader returns nil columns if no line is a header.
func findHeader(lines []string) (index int, delimiter rune, columns []column) {
	for index, line := range lines {
		for _, delimiter := range delimiters {
			names, err := newReader(line, delimiter).Read()
			if err != nil {
				continue
			}
			columns := make([]column, len(names))
			for nameIndex, name := range names {
				columns[nameIndex] = normalizeColumn(name)
			}
			if slices.Contains(columns, columnTenant) && slices.Contains(columns, columnTarget) {
				return index, delimiter, columns
			}
		}
	}
	return 0, 0, nil
}

func normalizeColumn(name string) column {
	name = strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(name), "-", " ")), "_")
	if name == "target" {
		return columnTarget
	}
	return column(name)
}

// checkColumns rejects unknown names, because a misspelled "cutover" would otherwise cut over automatically.
func checkColumns(columns []column) error {
	for index, name := range columns {
		switch {
		case name == "":
		case !slices.Contains(knownColumns, name):
			return fmt.Errorf("unknown column %q: remove it, or name it one of %v", name, knownColumns)
		case name != columnNote && slices.Contains(columns[:index], name):
			return fmt.Errorf("column %q appears twice", name)
		}
	}
	return nil
}

func parseRows(reader *csv.Reader, columns []column, defaults *cellshiftv1.MoveOptions) ([]*cellshiftv1.StartMoveRequest, error) {
	var requests []*cellshiftv1.StartMoveRequest
	lineByTenant := map[string]int{}
	for {
		values, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(values, "")) == "" {
			continue
		}
		line, _ := reader.FieldPos(0)
		request, err := parseRow(values, columns, defaults)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if earlierLine, ok := lineByTenant[request.GetTenant()]; ok {
			return nil, fmt.Errorf("line %d: tenant %q is already on line %d", line, request.GetTenant(), earlierLine)
		}
		lineByTenant[request.GetTenant()] = line
		requests = append(requests, request)
	}
	if len(requests) == 0 {
		return nil, errors.New("found no moves below the header")
	}
	return requests, nil
}

func parseRow(values []string, columns []column, defaults *cellshiftv1.MoveOptions) (*cellshiftv1.StartMoveRequest, error) {
	request := &cellshiftv1.StartMoveRequest{Options: proto.CloneOf(defaults)}
	for index, value := range values {
		value = strings.TrimSpace(value)
		if value == "" {
			continue
		}
		if index >= len(columns) || columns[index] == "" {
			return nil, fmt.Errorf("value %q is in column %d, which has no name in the header", value, index+1)
		}
		if err := setValue(request, columns[index], value); err != nil {
			return nil, fmt.Errorf("%s is %q: %w", columns[index], value, err)
		}
	}
	if request.GetTenant() == "" || request.GetTarget() == "" {
		return nil, fmt.Errorf("row %q needs a value in the columns %s and %s", values, columnTenant, columnTarget)
	}
	if window := request.GetOptions().GetCutoverWindow(); window != nil && (window.GetStartTime() == nil || !window.GetEndTime().AsTime().After(window.GetStartTime().AsTime())) {
		return nil, fmt.Errorf("row %q needs a %s, and a later %s", values, columnCutoverStart, columnCutoverEnd)
	}
	return request, nil
}

func setValue(request *cellshiftv1.StartMoveRequest, name column, value string) (err error) {
	if name != columnNote && strings.ContainsRune(value, utf8.RuneError) {
		return errors.New("the value is not valid UTF-8; save the file as CSV UTF-8")
	}
	switch name {
	case columnTenant:
		request.Tenant = value
	case columnTarget:
		request.Target = value
	case columnCutover:
		request.Options.Cutover, err = apijson.ParseEnum[cellshiftv1.CutoverMode](value)
	case columnCutoverStart:
		request.Options.CutoverWindow = cmp.Or(request.Options.GetCutoverWindow(), &cellshiftv1.CutoverWindow{})
		request.Options.CutoverWindow.StartTime, err = ParseTime(value)
	case columnCutoverEnd:
		request.Options.CutoverWindow = cmp.Or(request.Options.GetCutoverWindow(), &cellshiftv1.CutoverWindow{})
		request.Options.CutoverWindow.EndTime, err = ParseTime(value)
	case columnOnCollision:
		request.Options.OnCollision, err = apijson.ParseEnum[cellshiftv1.CollisionPolicy](value)
	case columnPriority:
		// Data frames write "10.0" if the column has an empty value.
		priority, err := strconv.ParseInt(strings.TrimSuffix(value, ".0"), 10, 32)
		if err != nil {
			return errors.New("expected an integer without separators or decimals")
		}
		request.Options.Priority = int32(priority)
	case columnNote:
	}
	return err
}
