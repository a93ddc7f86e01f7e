package transport

import (
	"errors"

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
	err := addWeight(&weight, limit, encoded, schema, 0)
	return weight, err
}

func addWeight(weight *int, limit int, b []byte, schema protoreflect.MessageDescriptor, depth int) error {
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
		switch field := schema.Fields().ByNumber(number); {
		case field == nil || kind != protowire.BytesType:
			*weight += numberWeight
		case field.Message() != nil:
			body, _ := protowire.ConsumeBytes(value)
			if err := addWeight(weight, limit, body, field.Message(), depth+1); err != nil {
				return err
			}
		case field.IsPacked():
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
