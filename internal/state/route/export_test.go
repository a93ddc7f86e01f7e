package route

// Searched has a graph searched even if it is thin, as all small ones are.
func (g *Graph) Searched() *Graph {
	g.thin = func() *contraction { return nil }
	return g
}
