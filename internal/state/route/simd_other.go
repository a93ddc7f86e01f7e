//go:build !amd64

package route

func widenGaps(gaps [][2]int32, rows []int32, switches []uint32, ends *[2]row) {
	widenGapsPlainly(gaps, rows, switches, ends)
}

func prefetchArcs([]arc) {}

func prefetchHubs([]hub) {}
