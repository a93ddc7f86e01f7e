package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// AppendBarrierKey appends the key of the latest block time that a switch has acknowledged. The record is that time, in 8 bytes.
func AppendBarrierKey(dst []byte, sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32(append(dst, areaBarrier), uint32(sw))
}
