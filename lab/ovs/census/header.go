package census

import "encoding/binary"

// Header is what Cairn's headers say of a frame on a link.
type Header struct {
	// Wrapped says that it has a leg's header. Leg is the service and the leg's index, and Left the nibbles that are left of its path.
	Wrapped bool
	Leg     uint32
	Left    int
	// Backup says that it is on one, and Through that this goes on past the switch which the link leads to.
	Backup, Through bool
}

// Unwrap returns a frame's headers and the IP packet inside, if it has one. It shares no code with the pipeline.
func Unwrap(frame []byte) (h Header, packet []byte) {
	const (
		ipv4, ipv6, mpls, nsh            = 0x0800, 0x86dd, 0x8847, 0x894f
		ethernetSize, labelSize, nshSize = 14, 4, 24
		// These are in the second byte of the destination address.
		cursor, onBackup, wraps = 0x3f, 0x40, 0x80
	)
	for len(frame) >= ethernetSize {
		flags, kind, body := frame[1], binary.BigEndian.Uint16(frame[12:]), frame[ethernetSize:]
		switch {
		case kind == ipv4 || kind == ipv6:
			return h, body
		case kind == mpls && len(body) >= labelSize:
			frame = body[labelSize:]
		case kind == nsh && len(body) >= nshSize:
			frame = body[nshSize:]
		default:
			return h, nil
		}
		if flags&onBackup != 0 {
			h.Backup, h.Through = true, h.Through || flags&cursor != 0
			continue
		}
		if h.Left += int(flags & cursor); kind == nsh && flags&wraps == 0 {
			h.Wrapped, h.Leg = true, binary.BigEndian.Uint32(body[4:])
			return h, frame
		}
	}
	return h, nil
}
