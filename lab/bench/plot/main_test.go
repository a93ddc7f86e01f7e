package main

import (
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/plot/plotter"
)

func TestMedians(t *testing.T) {
	got := medians(plotter.XYs{{X: 7, Y: 9}, {X: 4, Y: 1}, {X: 7, Y: 2}, {X: 4, Y: 2}, {X: 7, Y: 3}})
	if want := (plotter.XYs{{X: 4, Y: 1.5}, {X: 7, Y: 3}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestBadCellIsNamed(t *testing.T) {
	_, err := panel([][]string{{"n", "ms"}, {"4", "1"}, {"7", "slow"}}, "n", "ms")
	if err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("got %v", err)
	}
}
