package controller

import (
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// offerWrite returns nil once an application's write, which the API has verified, is on its way. Only a later
// version shows whether it was saved. To offer it again costs its application nothing.
func (c *controller) offerWrite(entry []byte) error {
	e, err := evidence.Parse(entry)
	if err == nil && !c.submit(e) {
		return replica.ErrBusy
	}
	return err
}
