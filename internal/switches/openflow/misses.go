package openflow

import (
	"errors"
	"io"
	"slices"
)

// ErrMissesHidden says that the switch does not speak OpenFlow 1.2, the last version that shows what a table does with a miss.
var ErrMissesHidden = errors.New("the switch does not offer OpenFlow 1.2")

// Continuing says of each table whether it sends the packets that no flow takes on to the next.
type Continuing [numTables]bool

// ReadMisses asks for the tables' settings, over a new connection that serves nothing else.
func ReadMisses(socket io.ReadWriter) (tables Continuing, _ error) {
	const version12, entrySize, configAt, missMask, missContinue, more = 3, 128, 100, 3, 1, 1
	hello, err := readMessage(socket)
	if err != nil {
		return tables, err
	}
	if !offers(hello, version12) {
		return tables, ErrMissesHidden
	}
	request := appendMessage(appendMessage(nil, typeHello, 0, nil), typeMultipartRequest, 1, multipart(multipartTables, nil))
	request[0], request[headerSize] = version12, version12
	if _, err := socket.Write(request); err != nil {
		return tables, err
	}
	for {
		switch m, err := readMessage(socket); {
		case err != nil:
			return tables, err
		case m.kind == typeError:
			return tables, ErrMissesHidden
		case m.kind != typeMultipartReply:
		case len(m.body)%entrySize != 8:
			return tables, errTruncated
		default:
			for entry := range slices.Chunk(m.body[8:], entrySize) {
				tables[entry[0]] = be.Uint32(entry[configAt:])&missMask == missContinue
			}
			if be.Uint16(m.body[2:])&more == 0 {
				return tables, nil
			}
		}
	}
}
