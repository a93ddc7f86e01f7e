package rescue

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// The steps of a recovery, at a controller's API address. Each is a POST, which may be repeated. All but the first start with
// the order in one frame.
const (
	// Path starts the others.
	Path = "/recovery/"
	// EvidencePath answers with a backup.
	EvidencePath = Path + "evidence"
	// SealPath answers with the controller's promise.
	SealPath = Path + "seal"
	// EnterPath takes the order's view after the order.
	EnterPath = Path + "enter"
	// ConsentPath answers with the controller's consent, and WithdrawPath with its renunciation.
	ConsentPath  = Path + "consent"
	WithdrawPath = Path + "withdraw"
	// ReleasePath lifts the seal for an order that has enough renunciations.
	ReleasePath = Path + "release"
	// EpochPath answers whether the controller has entered the order or consented to, in JSON.
	EpochPath = Path + "epoch"
	// StatusAgain tells the desk to repeat its request.
	StatusAgain = http.StatusServiceUnavailable
)

const (
	// maxOrder bounds an encoded order, less its list of lost changes.
	maxOrder   = 4 << 20
	againAfter = 250 * time.Millisecond
	// maxEvidence is several times the largest view that Cairn is made for.
	maxEvidence = 16 << 30
)

// ReadOrder reads the order that starts a request, and returns it if it is signed by those whom a controller trusts.
// One that is signed, but does not follow from the controller's own lineage, comes with an error.
func ReadOrder(r io.Reader, trusted *cert.Lineage) (*Order, error) {
	frame, err := transport.ReadFrame(r, maxOrder)
	if err != nil {
		return nil, err
	}
	order, err := ParseOrder(frame)
	if err != nil {
		return nil, err
	}
	signed, err := order.Signed()
	if err != nil {
		return nil, err
	}
	if signed.Cluster() != trusted.Cluster() || signed.Founders() != trusted.Founders() {
		return nil, errors.New("the order is of another cluster")
	}
	_, err = extend(trusted, signed)
	return order, err
}

// Remote is a desk's way to one running controller.
type Remote struct {
	Member *cert.Member
	server *remote.Server
}

// Reach returns a Remote, which connects at each step.
func Reach(reader *transport.Identity, dial transport.DialFunc, m *cert.Member) Remote {
	return Remote{m, remote.Controller(reader, dial, m)}
}

// Close closes the connection.
func (r Remote) Close() { r.server.Close() }

// Evidence returns all that the controller holds, as its evidence for the named recovery.
func (r Remote) Evidence(ctx context.Context, recovery string, trusted *cert.Lineage) (held snapshot.Snapshot, err error) {
	err = r.step(ctx, EvidencePath, nil, nil, func(body io.Reader) (err error) {
		held, err = snapshot.ReadGuarded(io.LimitReader(body, maxEvidence), vetting{trusted})
		return err
	})
	held.Member, held.Recovery, held.Seal = r.Member.ID, recovery, Running
	return held, err
}

// Seal has a survivor sealed for a signed order, and returns its promise, unchecked.
func (r Remote) Seal(ctx context.Context, order *Order) ([]byte, error) {
	return r.word(ctx, SealPath, order)
}

// Consent returns the controller's consent to an order that has every promise, unchecked.
func (r Remote) Consent(ctx context.Context, order *Order) ([]byte, error) {
	return r.word(ctx, ConsentPath, order)
}

// Renounce returns the controller's word that it will never consent to a withdrawn order, unchecked.
func (r Remote) Renounce(ctx context.Context, order *Order) ([]byte, error) {
	return r.word(ctx, WithdrawPath, order)
}

func (r Remote) word(ctx context.Context, path string, order *Order) (signature []byte, err error) {
	err = r.step(ctx, path, order, nil, func(body io.Reader) (err error) {
		signature, err = io.ReadAll(io.LimitReader(body, keys.SignatureSize))
		return err
	})
	return signature, err
}

// Enter moves the controller into the order's epoch. The source is the view that was drafted with it.
func (r Remote) Enter(ctx context.Context, order *Order, source *io.SectionReader) error {
	return r.step(ctx, EnterPath, order, source, nil)
}

// HasEntered reports whether the controller says that it has entered the order, or consented to. It is not shown any withdrawal.
func (r Remote) HasEntered(ctx context.Context, order *Order) (entered bool, err error) {
	bare := *order
	bare.Withdrawal = nil
	err = r.step(ctx, EpochPath, &bare, nil, func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, 16)).Decode(&entered) })
	return entered, err
}

// Release lifts a survivor's seal for an order that enough have renounced.
func (r Remote) Release(ctx context.Context, order *Order) error {
	return r.step(ctx, ReleasePath, order, nil, nil)
}

// step repeats a request while the controller restarts for it. One that has never answered is not waited for.
func (r Remote) step(ctx context.Context, path string, order *Order, source *io.SectionReader, read func(io.Reader) error) error {
	var head []byte
	if order != nil {
		bare := *order
		bare.Lost = nil
		head = transport.AppendFrame(nil, bare.Bytes())
	}
	for reached := false; ; {
		body := io.Reader(bytes.NewReader(head))
		if source != nil {
			body = io.MultiReader(body, io.NewSectionReader(source, 0, source.Size()))
		}
		status, err := r.post(ctx, path, body, read)
		if reached = reached || status != 0; status == StatusAgain || status == 0 && reached {
			if elapsed.Pause(ctx, againAfter) {
				continue
			}
		}
		return err
	}
}

// post returns the response's status, or 0 if none came.
func (r Remote) post(ctx context.Context, path string, body io.Reader, read func(io.Reader) error) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, remote.URL(r.Member)+path, body)
	if err != nil {
		return 0, err
	}
	response, err := r.server.Plain.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode != http.StatusOK:
		why, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // A part of it is better than none.
		err = fmt.Errorf("%q", bytes.TrimSpace(why))
	case read != nil:
		err = read(response.Body)
	}
	return response.StatusCode, err
}
