package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

// The record layer of TLS 1.3, from RFC 8446, section 5.
const (
	recordHeader    = 5
	tagSize         = 16
	maxPlaintext    = 1 << 14
	maxCiphertext   = maxPlaintext + 256
	alertRecord     = 21
	applicationData = 23
	// maxRecords is far below what one AES-GCM key may seal. There is no key update: the caller dials again.
	maxRecords = 1 << 24
	// maxEmpty bounds the records in a row that hold nothing, and so cost their sender nothing above.
	maxEmpty = 16
	// smallBuffer holds a usual report, and is all that a connection has while it waits in Read.
	smallBuffer = 2 << 10
)

// ErrRecord reports bytes that are not the next record of the connection.
var ErrRecord = errors.New("bad TLS record")

// Records is a server's side of a TLS 1.3 connection after its handshake. Callers see plain TLS.
//
// A tls.Conn keeps its buffers and both parties' certificates, about 7 KB that the collector walks, and a
// controller has thousands. This keeps two keys, and borrows a buffer while it has unread bytes. Any error of
// the connection below leaves it usable, so a poller can read it. One goroutine may read while another writes.
type Records struct {
	conn    io.ReadWriter
	in, out direction
	// buffer is nil, or holds plain, which is yet to be read, and then sealed, which is yet to be opened.
	buffer        *[]byte
	plain, sealed []byte
}

// direction is the key and the count of one side's records.
type direction struct {
	aead      cipher.AEAD
	iv, nonce [12]byte
	count     uint64
}

var smallBuffers, largeBuffers = poolOf(smallBuffer), poolOf(recordHeader + maxCiphertext)

func poolOf(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, size)) }}
}

// Handshake shakes hands as a server, with crypto/tls, and returns the connection and the caller's key.
func Handshake(conn net.Conn, config *tls.Config) (*Records, Key, error) {
	secrets := keyLog{}
	config = config.Clone()
	config.KeyLogWriter = secrets
	server := tls.Server(&oneRecordAtATime{Conn: conn}, config)
	if err := server.Handshake(); err != nil {
		return nil, Key{}, err
	}
	state, r := server.ConnectionState(), &Records{conn: conn}
	key, err := PeerKey(state)
	return r, key, errors.Join(err,
		r.in.derive(state.CipherSuite, secrets["CLIENT_TRAFFIC_SECRET_0"]), r.out.derive(state.CipherSuite, secrets["SERVER_TRAFFIC_SECRET_0"]))
}

// keyLog takes a handshake's secrets, by their labels in the key log format. That is crypto/tls's one way to give them.
type keyLog map[string][]byte

func (k keyLog) Write(line []byte) (n int, err error) {
	if fields := bytes.Fields(line); len(fields) == 3 {
		k[string(fields[0])], err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// oneRecordAtATime keeps crypto/tls from reading past the handshake's last record.
type oneRecordAtATime struct {
	net.Conn
	header []byte
	left   int
}

func (c *oneRecordAtATime) Read(p []byte) (n int, err error) {
	if c.left == 0 {
		c.header = make([]byte, recordHeader)
		if _, err := io.ReadFull(c.Conn, c.header); err != nil {
			return 0, err
		}
		c.left = recordSize(c.header)
	}
	if n = copy(p, c.header); n == 0 {
		n, err = c.Conn.Read(p[:min(len(p), c.left)])
	} else {
		c.header = c.header[n:]
	}
	c.left -= n
	return n, err
}

func recordSize(header []byte) int { return recordHeader + int(binary.BigEndian.Uint16(header[3:])) }

func (d *direction) derive(suite uint16, secret []byte) error {
	gcm := func(key []byte) (cipher.AEAD, error) {
		block, err := aes.NewCipher(key)
		if err != nil {
			return nil, err
		}
		return cipher.NewGCM(block)
	}
	s, ok := map[uint16]struct {
		hash    func() hash.Hash
		keySize int
		aead    func([]byte) (cipher.AEAD, error)
	}{
		tls.TLS_AES_128_GCM_SHA256:       {sha256.New, 16, gcm},
		tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, 32, gcm},
		tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, 32, chacha20poly1305.New},
	}[suite]
	if !ok || len(secret) == 0 {
		return fmt.Errorf("no keys for the cipher suite %s", tls.CipherSuiteName(suite))
	}
	expand := func(label string, size int) ([]byte, error) {
		return hkdf.Expand(s.hash, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
	}
	key, keyErr := expand("tls13 key", s.keySize)
	iv, ivErr := expand("tls13 iv", len(d.iv))
	aead, err := s.aead(key)
	d.aead = aead
	copy(d.iv[:], iv)
	return errors.Join(keyErr, ivErr, err)
}

// next returns the nonce of the next record.
func (d *direction) next() ([]byte, error) {
	if d.count == maxRecords {
		return nil, errors.New("the connection's key is used up")
	}
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.count)
	d.count++
	return d.nonce[:], nil
}

// Read implements io.Reader. After ErrRecord the connection must be closed.
func (r *Records) Read(p []byte) (int, error) {
	defer r.returnBuffer()
	for empty := 0; len(r.plain) == 0; empty++ {
		if empty > maxEmpty {
			return 0, fmt.Errorf("%w: too many are empty", ErrRecord)
		}
		record, err := r.readRecord()
		if err == nil {
			r.plain, err = r.open(record)
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n, nil
}

func (r *Records) readRecord() (record []byte, err error) {
	for {
		size := recordHeader
		if len(r.sealed) >= recordHeader {
			size = recordSize(r.sealed)
		}
		switch {
		case size > recordHeader+maxCiphertext:
			return nil, fmt.Errorf("%w: %d bytes", ErrRecord, size)
		case len(r.sealed) >= size:
			record, r.sealed = r.sealed[:size], r.sealed[size:]
			return record, nil
		case err != nil:
			return nil, err
		case cap(r.sealed) < size:
			r.makeRoom(size)
		}
		var n int
		n, err = r.conn.Read(r.sealed[len(r.sealed):cap(r.sealed)])
		r.sealed = r.sealed[:len(r.sealed)+n]
	}
}

// makeRoom moves the start of a record to the front of a buffer that has room for all of it.
func (r *Records) makeRoom(size int) {
	old, start := r.buffer, r.sealed
	r.buffer = poolFor(size).Get().(*[]byte)
	if r.sealed = (*r.buffer)[:copy(*r.buffer, start)]; old != nil {
		poolFor(len(*old)).Put(old)
	}
}

func poolFor(size int) *sync.Pool {
	if size <= smallBuffer {
		return smallBuffers
	}
	return largeBuffers
}

func (r *Records) returnBuffer() {
	if r.buffer != nil && len(r.plain)+len(r.sealed) == 0 {
		poolFor(len(*r.buffer)).Put(r.buffer)
		r.buffer, r.plain, r.sealed = nil, nil, nil
	}
}

func (r *Records) open(record []byte) ([]byte, error) {
	nonce, err := r.in.next()
	if err != nil {
		return nil, err
	}
	header, body := record[:recordHeader], record[recordHeader:]
	if body, err = r.in.aead.Open(body[:0], nonce, body, header); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRecord, err)
	}
	switch body = bytes.TrimRight(body, "\x00"); {
	case len(body) == 0 || len(body) > maxPlaintext+1:
	case body[len(body)-1] == applicationData:
		return body[:len(body)-1], nil
	case body[len(body)-1] == alertRecord:
		return nil, io.EOF
	}
	return nil, fmt.Errorf("%w: it holds neither data nor an alert", ErrRecord)
}

// Write implements io.Writer.
func (r *Records) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, maxPlaintext) {
		nonce, err := r.out.next()
		if err != nil {
			return n, err
		}
		buffer := largeBuffers.Get().(*[]byte)
		header := binary.BigEndian.AppendUint16(append((*buffer)[:0], applicationData, 3, 3), uint16(len(part)+1+tagSize))
		body := append(append((*buffer)[recordHeader:recordHeader], part...), applicationData)
		body = r.out.aead.Seal(body[:0], nonce, body, header)
		_, err = r.conn.Write((*buffer)[:recordHeader+len(body)])
		if largeBuffers.Put(buffer); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}
