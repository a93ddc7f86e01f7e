package evidence

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Printable mends the texts of a write that are not UTF-8, since no codec would encode an answer that held one. The entry keeps the signed bytes.
func Printable(w *pb.Write) *pb.Write {
	_ = protorange.Range(w.ProtoReflect(), func(path protopath.Values) error { // It fails only if this does.
		last := path.Index(-1)
		text, _ := last.Value.Interface().(string)
		switch mended := protoreflect.ValueOfString(strings.ToValidUTF8(text, "\uFFFD")); {
		case utf8.ValidString(text):
		case last.Step.Kind() == protopath.ListIndexStep:
			path.Index(-2).Value.List().Set(last.Step.ListIndex(), mended)
		default:
			path.Index(-2).Value.Message().Set(last.Step.FieldDescriptor(), mended)
		}
		return nil
	})
	return w
}
