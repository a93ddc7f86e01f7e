package segment

// Parked reports whether a rule sends its packets nowhere.
func (r *Rule) Parked() bool { return r.Send != nil && r.Send.Hops[0] == Nowhere }

// Overbooks reports whether an ingress lets in a rate that it was refused: a failure has left its service no path with room.
func (r *Rule) Overbooks() bool { return r.Refused.Rate != 0 && r.Refused.Rate <= r.Rate }
