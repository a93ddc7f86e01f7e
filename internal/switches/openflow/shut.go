package openflow

// SetShut has a port drop all that it receives and all that is sent to it, or lets it work again. The setting lasts until the port
// leaves the bridge, or the switch restarts.
func (c *Conn) SetShut(p Port, shut bool) error {
	const both uint32 = 1<<2 | 1<<5
	var config uint32
	if shut {
		config = both
	}
	return c.tell(typePortMod, pack(p.Number, [4]byte{}, p.Address, [2]byte{}, config, both))
}
