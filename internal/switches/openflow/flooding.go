package openflow

import (
	"io"
	"slices"
)

// ReadMuffled returns the ports that are left out of floods, or whose misses no controller gets. Only OpenFlow 1.0 shows the first,
// or sets it, so this needs a new connection that serves nothing else. A switch that does not offer that version gives none.
func ReadMuffled(socket io.ReadWriter) (ports []PortNumber, _ error) {
	const version10, featuresRequest, featuresReply, headSize, portSize, configAt, noFlood, noPacketIn = 1, 5, 6, 24, 48, 24, 1 << 4, 1 << 6
	hello, err := readMessage(socket)
	if err != nil || !offers(hello, version10) {
		return nil, err
	}
	request := appendMessage(appendMessage(nil, typeHello, 0, nil), featuresRequest, 1, nil)
	request[0], request[headerSize] = version10, version10
	if _, err := socket.Write(request); err != nil {
		return nil, err
	}
	for {
		switch m, err := readMessage(socket); {
		case err != nil || m.kind == typeError:
			return nil, err
		case m.kind != featuresReply:
		case len(m.body)%portSize != headSize:
			return nil, errTruncated
		default:
			for port := range slices.Chunk(m.body[headSize:], portSize) {
				if be.Uint32(port[configAt:])&(noFlood|noPacketIn) != 0 {
					ports = append(ports, FromShort(be.Uint16(port)))
				}
			}
			return ports, nil
		}
	}
}
