package console

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// point is a place on the map. Its imaginary part grows downwards.
type point = complex128

const (
	// springTerms bounds the distances that a layout without coordinates tries to keep.
	springTerms, minPivots = 600_000, 32
	springRounds           = 30
	// Switches are kept apart by roominess over the root of their number, as a share of the map's size.
	roominess, maxSpacing = 0.3, 0.018
)

// layOut places every switch apart from the others, in about the unit square. It uses coordinates if
// at least half of the switches have them.
func layOut(neighbours [][]int32, positions []*netfile.Position) (places []point, geographic bool) {
	var known []int32
	for id, p := range positions {
		if p != nil {
			known = append(known, int32(id))
		}
	}
	if geographic = 2*len(known) >= len(positions) && len(known) > 0; geographic {
		places = project(positions, known)
		walk(neighbours, known, func(from, to int32) { places[to] = places[from] })
	} else {
		places = spring(neighbours)
	}
	fit(places)
	spread(places)
	return places, geographic
}

// spread moves each switch to the nearest free cell of a honeycomb. The switches of one building
// then make a disc, in which their links can be seen.
func spread(places []point) {
	type cell struct{ q, r int }
	spacing, rowHeight := min(roominess/math.Sqrt(float64(len(places))), maxSpacing), math.Sqrt(3)/2
	centre := func(c cell) point {
		return complex((float64(c.q)+float64(c.r)/2)*spacing, float64(c.r)*rowHeight*spacing)
	}
	var steps []cell // more than there are switches, nearest first
	reach := int(math.Sqrt(float64(len(places))))
	for q := -reach; q <= reach; q++ {
		for r := -reach; r <= reach; r++ {
			steps = append(steps, cell{q, r})
		}
	}
	slices.SortStableFunc(steps, func(a, b cell) int { return a.q*a.q + a.q*a.r + a.r*a.r - b.q*b.q - b.q*b.r - b.r*b.r })
	taken, tried := map[cell]bool{}, map[cell]int{}
	for i, at := range places {
		row := math.Round(imag(at) / spacing / rowHeight)
		home := cell{int(math.Round(real(at)/spacing - row/2)), int(row)}
		free := home
		for n := tried[home]; taken[free]; n++ {
			free, tried[home] = cell{home.q + steps[n].q, home.r + steps[n].r}, n
		}
		places[i], taken[free] = centre(free), true
	}
}

// project makes an equirectangular map that is cut where there are no switches, and true to scale at
// their mean latitude. A switch without coordinates is put in the middle.
func project(positions []*netfile.Position, known []int32) []point {
	var longitudes []float64
	var latitude float64
	for _, id := range known {
		longitudes, latitude = append(longitudes, positions[id].Lon), latitude+positions[id].Lat/float64(len(known))
	}
	slices.Sort(longitudes)
	west, widest := longitudes[0], longitudes[0]+360-longitudes[len(longitudes)-1]
	for i, lon := range longitudes[1:] {
		if gap := lon - longitudes[i]; gap > widest {
			west, widest = lon, gap
		}
	}
	scale := math.Cos(latitude * math.Pi / 180)
	places := slices.Repeat([]point{complex((360-widest)/2*scale, -latitude)}, len(positions))
	for _, id := range known {
		places[id] = complex(math.Mod(positions[id].Lon-west+360, 360)*scale, -positions[id].Lat)
	}
	return places
}

// walk searches breadth first, and calls reach for each switch that it finds.
func walk(neighbours [][]int32, starts []int32, reach func(from, to int32)) {
	seen, queue := make([]bool, len(neighbours)), slices.Clone(starts)
	for _, id := range starts {
		seen[id] = true
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, next := range neighbours[queue[0]] {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
				reach(queue[0], next)
			}
		}
	}
}

// hopsFrom puts what a switch cannot reach one hop beyond all that it can.
func hopsFrom(neighbours [][]int32, start int32) []float64 {
	hops, farthest := make([]float64, len(neighbours)), 1.0
	walk(neighbours, []int32{start}, func(from, to int32) {
		hops[to] = hops[from] + 1
		farthest = hops[to]
	})
	for id := range hops {
		if hops[id] == 0 && int32(id) != start {
			hops[id] = farthest + 1
		}
	}
	return hops
}

// spring places switches so that distances on the map follow distances in hops. It lowers the stress by
// stochastic gradient descent, over the distances to some pivots, which in a small network are all switches.
func spring(neighbours [][]int32) []point {
	n, rng := len(neighbours), rand.New(rand.NewPCG(1, 1))
	places := make([]point, n)
	for id := range places {
		places[id] = complex(rng.Float64(), rng.Float64())
	}
	pivots := rng.Perm(n)[:min(n, max(minPivots, springTerms/max(n, 1)))]
	hops, longest := make([][]float64, len(pivots)), 1.0
	for i, pivot := range pivots {
		hops[i] = hopsFrom(neighbours, int32(pivot))
		longest = max(longest, slices.Max(hops[i]))
	}
	// pull moves a switch so that it is nearer to being so far from another.
	pull := func(id int, other point, distance, step float64) {
		apart := places[id] - other
		if length := math.Sqrt(real(apart)*real(apart) + imag(apart)*imag(apart)); length > 0 {
			places[id] += apart * complex(min(step/(distance*distance), 1)*(distance-length)/length/2, 0)
		}
	}
	const lastStep = 0.05
	for round := range springRounds {
		step := longest * longest * math.Pow(lastStep/(longest*longest), float64(round)/(springRounds-1))
		for _, i := range rng.Perm(len(pivots)) {
			for id, distance := range hops[i] {
				pull(id, places[pivots[i]], distance, step)
			}
		}
		for id, list := range neighbours {
			for _, next := range list {
				pull(id, places[next], 1/math.Sqrt(float64(len(list))), step/float64(len(list)*len(list)))
			}
		}
	}
	return places
}

// fit scales places into the unit square, and keeps their shape.
func fit(places []point) {
	left, top, right, bottom := math.Inf(1), math.Inf(1), math.Inf(-1), math.Inf(-1)
	for _, at := range places {
		left, top, right, bottom = min(left, real(at)), min(top, imag(at)), max(right, real(at)), max(bottom, imag(at))
	}
	size := max(right-left, bottom-top, 1e-9)
	for i, at := range places {
		places[i] = complex((real(at)-left)/size, (imag(at)-top)/size)
	}
}
