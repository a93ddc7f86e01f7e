package remote

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
)

const (
	// TokenHeader carries a token to a mirror, and leaves Authorization to any proxy in between.
	TokenHeader = "Cairn-Token"
	// KeyHeader has a mirror's key, in its refusals.
	KeyHeader = "Cairn-Mirror"
	// ChallengeHeader has the challenge of a mirror's present run, in its refusals.
	ChallengeHeader = "Cairn-Challenge"
)

// tokenLife allows for a clock that is some minutes behind the mirror's.
const tokenLife = 15 * time.Minute

// signing gives each call a token for the mirror's present run. Whoever takes the port of a mirror that is down so gets nothing that opens it later.
type signing struct {
	http.RoundTripper
	key     keys.Private[keys.Reader]
	cluster ident.Cluster

	mu        sync.Mutex
	challenge token.Audience
	// text is the token that was signed in a minute.
	text   string
	minute time.Time
}

func (s *signing) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := s.send(r.Clone(r.Context()))
	if err != nil {
		return nil, err
	}
	challenge, given := token.ParseAudience(response.Header.Get(ChallengeHeader))
	if !given {
		return response, nil
	}
	_ = response.Body.Close() // Nothing of it is needed.
	s.mu.Lock()
	s.challenge, s.minute = challenge, time.Time{}
	s.mu.Unlock()
	again := r.Clone(r.Context())
	if again.Body, err = r.GetBody(); err != nil { // Every call to a mirror sends one message, so it has that.
		return nil, err
	}
	return s.send(again)
}

func (s *signing) send(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	if now := time.Now().Truncate(time.Minute); s.challenge != (token.Audience{}) && !now.Equal(s.minute) {
		s.minute, s.text = now, token.New(s.key, s.cluster, s.challenge.Answer(), now.Add(tokenLife))
	}
	r.Header.Set(TokenHeader, s.text)
	s.mu.Unlock()
	return s.RoundTripper.RoundTrip(r)
}

// MirrorKey asks a mirror for the audience of tokens that outlast its restarts.
func MirrorKey(ctx context.Context, address string) (token.Audience, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*dialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, mirrorURL(address), nil)
	if err != nil {
		return token.Audience{}, err
	}
	request.Close = true
	response, err := direct(mirrorTransport()).Do(request)
	if err != nil {
		return token.Audience{}, err
	}
	defer response.Body.Close()
	key, given := token.ParseAudience(response.Header.Get(KeyHeader))
	if !given {
		return key, fmt.Errorf("%s answers with status %d, and names no mirror's key", address, response.StatusCode)
	}
	return key, nil
}
