package main

import (
	"errors"
	"image/color"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
)

const plotRadius = 400 * time.Millisecond

// plotCutover writes cutover.svg: the first moving tenant's highest latency in each
// millisecond around the first write that its new owner acknowledged within a period.
// It also adds the highest plotted latencies to the figures.
func (run *run) plotCutover(within measure.Period) error {
	tenant := run.dataset.MovingTenants[0]
	firstWrites := [2]time.Duration{within.End, within.End} // By cell.
	err := run.traffic.Log.ForEach(func(operation history.Operation) {
		if operation.Key.Tenant == tenant && operation.Kind != history.KindRead && operation.Found && within.Contains(operation.End) {
			firstWrites[operation.Cell] = min(firstWrites[operation.Cell], operation.End)
		}
	})
	flip := slices.Max(firstWrites[:])
	if err != nil || flip == within.End {
		return err
	}
	writes, reads := map[int64]time.Duration{}, map[int64]time.Duration{}
	err = run.traffic.Log.ForEach(func(operation history.Operation) {
		if offset := operation.Intended - flip; operation.Key.Tenant == tenant && operation.Class != history.ClassLongWrite && offset.Abs() < plotRadius {
			latencies := writes
			if operation.IsPlainRead() {
				latencies = reads
			}
			latencies[offset.Milliseconds()] = max(latencies[offset.Milliseconds()], operation.GetLatency())
		}
	})
	for name, latencies := range map[string]map[int64]time.Duration{"write_stall_at_flip_ms": writes, "read_stall_at_flip_ms": reads} {
		for _, latency := range latencies {
			run.figures[name] = max(run.figures[name], measure.ToMilliseconds(latency))
		}
	}
	figure := plot.New()
	figure.Title.Text = "Client latency across a cutover"
	figure.X.Label.Text = "Intended start, relative to the new owner's first write (ms)"
	figure.Y.Label.Text, figure.Y.Min, figure.Legend.Top = "Highest latency (ms)", 0, true
	figure.Add(plotter.NewGrid())
	err = errors.Join(err,
		addSeries(figure, "writes", writes, color.RGBA{R: 213, G: 94, A: 255}),
		addSeries(figure, "reads", reads, color.RGBA{G: 114, B: 178, A: 255}))
	return errors.Join(err, figure.Save(20*vg.Centimeter, 9*vg.Centimeter, filepath.Join(run.outputDirectory, "cutover.svg")))
}

func addSeries(figure *plot.Plot, name string, latencies map[int64]time.Duration, shade color.Color) error {
	var points plotter.XYs
	for _, millisecond := range slices.Sorted(maps.Keys(latencies)) {
		points = append(points, plotter.XY{X: float64(millisecond), Y: measure.ToMilliseconds(latencies[millisecond])})
	}
	series, err := plotter.NewScatter(points)
	if err != nil {
		return err
	}
	series.GlyphStyle = draw.GlyphStyle{Color: shade, Radius: 1.2, Shape: draw.BoxGlyph{}}
	figure.Add(series)
	figure.Legend.Add(name, series)
	return nil
}
