package history

// Leaves reports whether the answer's route leaves the named switch by that port.
func (r *Read) Leaves(name, port string) bool {
	for i, out := range r.Ports {
		if out == port && i < len(r.Path) && r.Path[i] == name {
			return true
		}
	}
	return false
}
