package remote

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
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

// MaxTokens bounds the tokens in one header, with spaces between. A proxy may share calls among several mirrors, and each needs its own.
const MaxTokens = 8

// tokenLife allows for a clock that is some minutes behind the mirror's.
const tokenLife = 15 * time.Minute

// signing gives each call a token for the mirror's present run. Whoever takes the port of a mirror that is down so gets nothing that opens it later.
type signing struct {
	http.RoundTripper
	key     keys.Private[keys.Reader]
	cluster ident.Cluster

	mu sync.Mutex
	// challenges has the newest first, and text their tokens, as they were signed in a minute.
	challenges []token.Audience
	text       string
	minute     time.Time
}

func (s *signing) RoundTrip(r *http.Request) (*http.Response, error) {
	// Connect's GetBody rewinds one reader, which the transport may still be reading for the last try. Every call sends one message.
	message, err := io.ReadAll(r.Body)
	if err = cmp.Or(err, r.Body.Close()); err != nil {
		return nil, err
	}
	for try := 0; ; try++ {
		signed := r.Clone(r.Context())
		if len(message) > 0 {
			signed.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(message)), nil }
			signed.Body, _ = signed.GetBody() // It never fails.
		}
		signed.Header.Set(TokenHeader, s.tokens())
		response, err := s.RoundTripper.RoundTrip(signed)
		if err != nil {
			return nil, err
		}
		challenge, given := token.ParseAudience(response.Header.Get(ChallengeHeader))
		if !given || try == MaxTokens {
			return response, nil
		}
		_ = response.Body.Close() // Nothing of it is needed.
		s.learn(challenge)
	}
}

func (s *signing) learn(challenge token.Audience) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.challenges, challenge) {
		s.challenges, s.minute = slices.Insert(s.challenges[:min(len(s.challenges), MaxTokens-1)], 0, challenge), time.Time{}
	}
}

func (s *signing) tokens() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now().Truncate(time.Minute); !now.Equal(s.minute) {
		var tokens []string
		for _, challenge := range s.challenges {
			tokens = append(tokens, token.New(s.key, s.cluster, challenge.Answer(), now.Add(tokenLife)))
		}
		s.minute, s.text = now, strings.Join(tokens, " ")
	}
	return s.text
}

// MirrorKey asks a mirror for the audience of tokens that outlast its restarts.
func MirrorKey(ctx context.Context, address string) (token.Audience, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*dialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, strings.TrimSuffix(mirrorURL("http", address), "/")+"/", nil)
	if err != nil {
		return token.Audience{}, err
	}
	request.Close = true
	response, err := direct(mirrorTransport()).Do(request)
	if err != nil {
		return token.Audience{}, err
	}
	defer response.Body.Close()
	switch key, given := token.ParseAudience(response.Header.Get(KeyHeader)); {
	case given:
		return key, nil
	case response.StatusCode == http.StatusMisdirectedRequest:
		return key, fmt.Errorf("the mirror does not answer to the name in %s; list it under hosts in its configuration", address)
	default:
		return key, fmt.Errorf("%s answers with status %d, and names no mirror's key", address, response.StatusCode)
	}
}
