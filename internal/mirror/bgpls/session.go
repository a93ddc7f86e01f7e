package bgpls

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

const (
	// holdTime is the longest that a peer keeps the topology of a mirror that has died without a word.
	holdTime = 30 * time.Second
	// farewell is the time allowed for the last messages of a session.
	farewell = time.Second
)

// session is one BGP connection. One goroutine may read while another writes.
type session struct {
	encoder
	conn net.Conn
	in   *bufio.Reader
	hold time.Duration
}

// fault returns an error that ends a session with a NOTIFICATION.
func fault(code, subcode uint8, why string) error {
	return bgp.NewMessageError(code, subcode, nil, why)
}

// cease returns a fault whose reason the peer can show to its operator, by RFC 9003.
func cease(why string) error {
	return bgp.NewMessageError(bgp.BGP_ERROR_CEASE, bgp.BGP_ERROR_SUB_ADMINISTRATIVE_SHUTDOWN, append([]byte{byte(len(why))}, why...), why)
}

// flush sends what has been encoded. Nothing is sent after a failure, which may have left half a message.
func (s *session) flush() error {
	if s.err == nil && len(s.out) > 0 {
		_ = s.conn.SetWriteDeadline(time.Now().Add(holdTime))
		_, s.err = s.conn.Write(s.out)
	}
	s.out = s.out[:0]
	return s.err
}

// notify tells the peer why the session ends, if BGP has a code for that.
func (s *session) notify(cause error) {
	if f, ok := errors.AsType[*bgp.MessageError](cause); ok {
		s.add(bgp.NewBGPNotificationMessage(f.TypeCode, f.SubTypeCode, f.Data))
		_ = s.flush()
	}
}

// read returns the next message. Only an OPEN has a body, since the peer's routes are of no use here.
func (s *session) read() (*bgp.BGPMessage, error) {
	_ = s.conn.SetReadDeadline(time.Now().Add(s.hold))
	m, err := readMessage(s.in)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fault(bgp.BGP_ERROR_HOLD_TIMER_EXPIRED, 0, fmt.Sprint("the peer has sent nothing for ", s.hold))
	}
	return m, err
}

func readMessage(in io.Reader) (*bgp.BGPMessage, error) {
	var m bgp.BGPMessage
	header := make([]byte, bgp.BGP_HEADER_LENGTH)
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, err
	}
	if err := m.Header.DecodeFromBytes(header); err != nil {
		return nil, err
	}
	if m.Header.Len > bgp.BGP_MAX_MESSAGE_LENGTH {
		return nil, bgp.NewMessageError(bgp.BGP_ERROR_MESSAGE_HEADER_ERROR, bgp.BGP_ERROR_SUB_BAD_MESSAGE_LENGTH, header[16:18], "the peer's message is too long")
	}
	body := make([]byte, m.Header.Len-bgp.BGP_HEADER_LENGTH)
	if _, err := io.ReadFull(in, body); err != nil || m.Header.Type == bgp.BGP_MSG_UPDATE {
		return &m, err
	}
	if m.Header.Type == bgp.BGP_MSG_OPEN {
		body, sound := plainOpen(body)
		if !sound {
			return nil, fault(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, 0, "the peer's OPEN is malformed")
		}
		m.Body = new(bgp.BGPOpen)
		return &m, m.Body.DecodeFromBytes(body)
	}
	parsed, err := bgp.ParseBGPBody(&m.Header, body)
	if err != nil {
		return nil, err
	}
	if n, ok := parsed.Body.(*bgp.BGPNotification); ok {
		return nil, fmt.Errorf("the peer ended the session: %s", bgp.NewNotificationErrorCode(n.ErrorCode, n.ErrorSubcode))
	}
	return parsed, nil
}

func outOfTurn(m *bgp.BGPMessage) error {
	return fault(bgp.BGP_ERROR_FSM_ERROR, 0, fmt.Sprintf("the peer sent a message of type %d out of turn", m.Header.Type))
}

// exchange sends a message, and returns the peer's of the same type.
func (s *session) exchange(ours *bgp.BGPMessage) (*bgp.BGPMessage, error) {
	s.add(ours)
	if err := s.flush(); err != nil {
		return nil, err
	}
	theirs, err := s.read()
	if err == nil && theirs.Header.Type != ours.Header.Type {
		err = outOfTurn(theirs)
	}
	return theirs, err
}

// open takes a new connection to the state Established.
func (s *session) open() error {
	needed := []bgp.ParameterCapabilityInterface{bgp.NewCapMultiProtocol(bgp.RF_LS), bgp.NewCapFourOctetASNumber(s.LocalAS)}
	shortAS := uint16(s.LocalAS)
	if uint32(shortAS) != s.LocalAS {
		shortAS = bgp.AS_TRANS
	}
	m, err := bgp.NewBGPOpenMessage(shortAS, uint16(holdTime.Seconds()), s.RouterID, []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability(needed)})
	if err != nil {
		return err
	}
	if m, err = s.exchange(m); err != nil {
		return err
	}
	offer := m.Body.(*bgp.BGPOpen)
	if _, err := bgp.ValidateOpenMsg(offer, s.PeerAS, s.LocalAS, s.RouterID); err != nil {
		return err
	}
	if offer.HoldTime == 0 {
		return fault(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNACCEPTABLE_HOLD_TIME, "the peer has no hold time, so it would never notice that this mirror had died")
	}
	switch linkState, longAS := capabilities(offer); {
	case !linkState:
		return lacks(needed[0], "the address family link-state")
	case !longAS:
		return lacks(needed[1], "four-octet AS numbers")
	}
	s.hold = min(holdTime, time.Duration(offer.HoldTime)*time.Second)
	_, err = s.exchange(bgp.NewBGPKeepAliveMessage())
	return err
}

func capabilities(offer *bgp.BGPOpen) (linkState, longAS bool) {
	for _, parameter := range offer.OptParams {
		if list, ok := parameter.(*bgp.OptionParameterCapability); ok {
			for _, c := range list.Capability {
				family, ok := c.(*bgp.CapMultiProtocol)
				linkState = linkState || ok && family.CapValue == bgp.RF_LS
				longAS = longAS || c.Code() == bgp.BGP_CAP_FOUR_OCTET_AS_NUMBER
			}
		}
	}
	return linkState, longAS
}

func lacks(c bgp.ParameterCapabilityInterface, what string) error {
	data, _ := c.Serialize() // It has been sent in the OPEN.
	return bgp.NewMessageError(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNSUPPORTED_CAPABILITY, data, "the peer does not offer "+what)
}

// listen reads an established session until it fails.
func (s *session) listen() error {
	for {
		m, err := s.read()
		if err != nil {
			return err
		}
		if m.Header.Type == bgp.BGP_MSG_OPEN {
			return outOfTurn(m)
		}
	}
}
