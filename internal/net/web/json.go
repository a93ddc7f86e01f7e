package web

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// CallOptions returns the options of a Connect handler that takes requests of up to so many bytes.
//
// It refuses a JSON request with a field that it does not know, since a misspelt field would get a good
// answer to another question. It takes no compression, which would cost more than the reads do, and
// let a small request swell.
func CallOptions(maxRequest int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxRequest),
	)
}

// strictJSON is a connect.Codec with that name.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(text []byte, message any) error {
	if len(text) == 0 {
		return errors.New("the request is empty; send a JSON object, such as {}")
	}
	m := message.(proto.Message)
	if err := protojson.Unmarshal(text, m); err != nil {
		return fmt.Errorf("%s: %.200s", m.ProtoReflect().Descriptor().Name(), err.Error()) // It may quote much of the request.
	}
	return nil
}
