package transport

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	messageWeight = 256
	bytesWeight   = 48
	numberWeight  = 16
	maxDepth      = 16
)

// Weigh returns about the memory that an encoded message takes once it is decoded, or an error if that
// is over the limit. Two bytes on the wire can decode to a struct of 200, and no decoder bounds that.
func Weigh(encoded []byte, schema protoreflect.MessageDescriptor, limit int) (int, error) {
	weight := len(encoded)
	err := addWeight(&weight, limit, encoded, shapeOf(schema), 0)
	return weight, err
}

// shape has what matters of a message's fields, by number. To ask the descriptor takes longer than to decode.
type shape []fieldShape

type fieldShape struct {
	known, packed bool
	message       *shape
}

func (s shape) field(number protowire.Number) fieldShape {
	if int(number) < len(s) {
		return s[number]
	}
	return fieldShape{}
}

// shapes has the shape of each schema that has been weighed by.
var shapes sync.Map

func shapeOf(schema protoreflect.MessageDescriptor) shape {
	s, ok := shapes.Load(schema)
	if !ok {
		s = buildShape(schema, map[protoreflect.FullName]*shape{})
		shapes.Store(schema, s)
	}
	return *s.(*shape)
}

func buildShape(schema protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[schema.FullName()]; s != nil {
		return s
	}
	s := new(shape)
	begun[schema.FullName()] = s
	for i := range schema.Fields().Len() {
		field := schema.Fields().Get(i)
		f := fieldShape{known: true, packed: field.IsPacked()}
		if field.Message() != nil {
			f.message = buildShape(field.Message(), begun)
		}
		*s = append(*s, make(shape, max(int(field.Number())+1-len(*s), 0))...)
		(*s)[field.Number()] = f
	}
	return s
}

func addWeight(weight *int, limit int, b []byte, s shape, depth int) error {
	if depth > maxDepth {
		return errors.New("it is nested too deeply")
	}
	*weight += messageWeight
	for len(b) > 0 && *weight <= limit {
		number, kind, n := protowire.ConsumeTag(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if kind == protowire.StartGroupType {
			return errors.New("it holds a group")
		}
		size := protowire.ConsumeFieldValue(number, kind, b[n:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		value := b[n : n+size]
		b = b[n+size:]
		switch field := s.field(number); {
		case !field.known || kind != protowire.BytesType:
			*weight += numberWeight
		case field.message != nil:
			body, _ := protowire.ConsumeBytes(value)
			if err := addWeight(weight, limit, body, *field.message, depth+1); err != nil {
				return err
			}
		case field.packed:
			*weight += numberWeight * len(value)
		default:
			*weight += bytesWeight
		}
	}
	if *weight > limit {
		return errors.New("it has too many parts")
	}
	return nil
}
