package moveview

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/charmbracelet/x/ansi"
	"golang.org/x/term"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	// Plain output has a line for each change of phase, and otherwise one per lineInterval,
	// or one per waitLineInterval while the reason for waiting changes.
	lineInterval     = 5 * time.Second
	waitLineInterval = time.Second
	// A terminal block that is older than this is not erased, since a warning may have been logged below it.
	redrawTimeout = outageWarningInterval
)

// Display shows the successive states of one move. On a terminal it redraws a block of
// lines; on any other writer it appends plain lines. It is not safe for concurrent use.
type Display struct {
	out io.Writer
	// terminal is nil unless out is a terminal.
	terminal       *os.File
	latest         *cellshiftv1.Move
	printed        *cellshiftv1.Move
	printTime      time.Time
	drawnLineCount int
}

// NewDisplay returns a Display that writes to out.
func NewDisplay(out io.Writer) *Display {
	display := &Display{out: out}
	if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		display.terminal = file
	}
	return display
}

// Update shows move. It leaves out the move's error, which the caller gets from Follow.
func (d *Display) Update(move *cellshiftv1.Move) {
	d.latest = move
	if d.terminal != nil {
		d.drawBlock(move)
	} else if d.isLineDue(move) {
		d.printLine(move)
	}
}

// Finish makes sure that the output ends with the last state.
func (d *Display) Finish() {
	if d.terminal == nil && d.latest != nil && formatLine(d.latest) != formatLine(d.printed) {
		d.printLine(d.latest)
	}
}

func (d *Display) isLineDue(move *cellshiftv1.Move) bool {
	switch {
	case d.printed == nil, FormatPhase(move) != FormatPhase(d.printed):
		return true
	case move.GetWaitingFor() != d.printed.GetWaitingFor():
		return time.Since(d.printTime) >= waitLineInterval
	default:
		return time.Since(d.printTime) >= lineInterval
	}
}

func (d *Display) printLine(move *cellshiftv1.Move) {
	if d.printed == nil {
		fmt.Fprintln(d.out, formatTitle(move))
	}
	fmt.Fprintln(d.out, time.Now().Format(time.TimeOnly), formatLine(move))
	if commands := listNextCommands(move); !slices.Equal(commands, listNextCommands(d.printed)) {
		for _, command := range commands {
			fmt.Fprintln(d.out, "Next:", command)
		}
	}
	d.printed, d.printTime = move, time.Now()
}

func (d *Display) drawBlock(move *cellshiftv1.Move) {
	fields := listFields(move)
	if isReplicating(move.GetPhase()) {
		fields = append(fields, field{label: "elapsed", value: FormatElapsedTime(move)})
	}
	block := formatBlock(move, append(fields, listNextFields(move)...))
	// Wrapping here, instead of in the terminal, makes the number of screen lines known.
	if width, _, err := term.GetSize(int(d.terminal.Fd())); err == nil && width > 0 {
		block = ansi.Hardwrap(block, width, true)
	}
	erase := ""
	if d.drawnLineCount > 0 && time.Since(d.printTime) < redrawTimeout {
		erase = ansi.CursorPreviousLine(d.drawnLineCount) + ansi.EraseScreenBelow
	}
	fmt.Fprint(d.out, erase+block)
	d.drawnLineCount, d.printTime = strings.Count(block, "\n"), time.Now()
}
