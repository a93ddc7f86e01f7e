package remote

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// Bounds on what a lying controller can make a reader hold.
const (
	maxError = 16 << 10
	// maxHead leaves room for hundreds of changes of membership. Many polls are open at once.
	maxHead = 4 << 20
	// maxStatus is several times a full list of offenders. A console keeps a dozen from each controller.
	maxStatus = 1 << 20
	// maxPartsWeight is the memory that a decoded answer may take beyond its own bytes.
	maxPartsWeight = 8 << 20
)

// bounded cuts short the bodies of polls and statuses, and of errors, which Connect's own limit does not cover.
type bounded struct{ http.RoundTripper }

func (b bounded) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(request)
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxError)
	case request.URL.Path == pbconnect.ViewServiceHeadProcedure:
		response.Body = http.MaxBytesReader(nil, response.Body, maxHead)
	case request.URL.Path == pbconnect.ViewServiceStatusProcedure:
		response.Body = http.MaxBytesReader(nil, response.Body, maxStatus)
	}
	return response, err
}

// Weighing is Connect's binary codec, but it weighs a message before it decodes it.
type Weighing struct{}

// Name implements connect.Codec.
func (Weighing) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (Weighing) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

// Unmarshal implements connect.Codec.
func (Weighing) Unmarshal(encoded []byte, into any) error {
	message := into.(proto.Message)
	if _, err := transport.Weigh(encoded, message.ProtoReflect().Descriptor(), len(encoded)+maxPartsWeight); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}
