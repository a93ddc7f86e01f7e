// Command plot draws columns of a CSV file against another column, as one SVG file on standard output.
// Each row is a run. Every run is a point, and a line joins the medians.
//
//	go run . FILE X Y...
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const panelWidth, panelHeight, margin = 220, 190, 10

var ink = color.RGBA{R: 0x1f, G: 0x5f, B: 0xa8, A: 0xff}

func main() {
	if err := run(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func run(args []string, to io.Writer) error {
	if len(args) < 3 {
		return errors.New("name a CSV file, the column for x, and one or more for y")
	}
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return err
	}
	var panels []*plot.Plot
	for _, y := range args[2:] {
		p, err := panel(rows, args[1], y)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		panels = append(panels, p)
	}
	canvas := vgsvg.New(vg.Length(panelWidth*len(panels)), panelHeight)
	whole := draw.New(canvas)
	whole.SetColor(color.White)
	whole.Fill(whole.Path())
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: 2 * margin, PadLeft: margin, PadRight: margin, PadTop: margin, PadBottom: margin}
	for i, p := range panels {
		p.Draw(tiles.At(whole, i, 0))
	}
	_, err = canvas.WriteTo(to)
	return err
}

// column returns the numbers under a heading. They must be positive.
func column(rows [][]string, heading string) (values []float64, err error) {
	if len(rows) < 2 || !slices.Contains(rows[0], heading) {
		return nil, fmt.Errorf("there are no values of %q", heading)
	}
	at := slices.Index(rows[0], heading)
	for i, row := range rows[1:] {
		value, err := strconv.ParseFloat(row[at], 64)
		if err != nil || value <= 0 {
			return nil, fmt.Errorf("line %d: %s is %q, not a positive number", i+2, heading, row[at])
		}
		values = append(values, value)
	}
	return values, nil
}

// medians returns the median y at each x, in order of x.
func medians(points plotter.XYs) (line plotter.XYs) {
	at := map[float64][]float64{}
	for _, p := range points {
		at[p.X] = append(at[p.X], p.Y)
	}
	for _, x := range slices.Sorted(maps.Keys(at)) {
		ys := slices.Sorted(slices.Values(at[x]))
		line = append(line, plotter.XY{X: x, Y: (ys[(len(ys)-1)/2] + ys[len(ys)/2]) / 2})
	}
	return line
}

func panel(rows [][]string, x, y string) (*plot.Plot, error) {
	xs, xErr := column(rows, x)
	ys, yErr := column(rows, y)
	if err := errors.Join(xErr, yErr); err != nil {
		return nil, err
	}
	points := make(plotter.XYs, len(xs))
	for i := range points {
		points[i] = plotter.XY{X: xs[i], Y: ys[i]}
	}
	runs, runsErr := plotter.NewScatter(points)
	line, lineErr := plotter.NewLine(medians(points))
	if err := errors.Join(runsErr, lineErr); err != nil {
		return nil, err
	}
	runs.Color, runs.Shape, line.Color = ink, draw.CircleGlyph{}, ink
	var ticks plot.ConstantTicks
	for _, point := range line.XYs {
		ticks = append(ticks, plot.Tick{Value: point.X, Label: strconv.FormatFloat(point.X, 'f', -1, 64)})
	}
	p := plot.New()
	p.Add(plotter.NewGrid(), line, runs)
	p.Title.Text, p.X.Label.Text = y, x
	p.X.Scale, p.X.Tick.Marker, p.Y.Min = plot.LogScale{}, ticks, 0
	return p, nil
}
