package fact

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// MaxPage is the most items that one page of a list holds.
const MaxPage = 4096

// Query reads something from a view. Which reads it makes must depend only on
// its arguments and on what it has read. After an error reads find nothing, and
// the result is thrown away.
type Query[T any] func(*Reader) T

type mode uint8

const (
	reading mode = iota
	proving
	verifying
)

// Reader is what a Query reads from.
type Reader struct {
	mode  mode
	tree  merkle.Tree
	root  ident.Hash
	proof []byte // the proofs made so far, or those still to be checked
	part  []byte // scratch for one read's proof
	err   error
	// unwanted means that the result will be thrown away, and blind that reads need only be proved.
	unwanted, blind bool
}

// Read runs q on the tree of a view.
func Read[T any](tree merkle.Tree, q Query[T]) T {
	r := Reader{tree: tree}
	return must(q(&r), r.err)
}

// Prove runs q on the tree of a view, and also returns the proof of its result.
func Prove[T any](tree merkle.Tree, q Query[T]) (T, []byte) {
	return prove(nil, tree, q, false)
}

// AppendProof appends the proof that Prove would give. It decodes nothing that q reads in Reader.Final.
func AppendProof[T any](dst []byte, tree merkle.Tree, q Query[T]) []byte {
	_, dst = prove(dst, tree, q, true)
	return dst
}

func prove[T any](dst []byte, tree merkle.Tree, q Query[T], unwanted bool) (T, []byte) {
	r := provers.Get().(*Reader)
	*r = Reader{mode: proving, tree: tree, proof: r.proof[:0], part: r.part, unwanted: unwanted}
	result := q(r)
	result, dst = must(result, r.err), append(dst, r.proof...)
	r.tree = merkle.Tree{}
	provers.Put(r)
	return result, dst
}

// Final runs reads on whose results no other read depends. Where only the proof is wanted they find nothing.
func (r *Reader) Final(reads func()) {
	r.blind = r.unwanted
	reads()
	r.blind = false
}

// ErrEarlierRelease is for a proof that is true as far as it goes, and is all that an earlier release gives.
var ErrEarlierRelease = errors.New("it runs an earlier release, which cannot prove all of this answer; upgrade the controllers first")

// MayEndHere says that an earlier release's proof lacks the reads that follow.
func (r *Reader) MayEndHere() {
	if r.mode == verifying && len(r.proof) == 0 {
		r.fail(ErrEarlierRelease)
	}
}

// provers keeps the buffers in which proofs grow.
var provers = sync.Pool{New: func() any { return new(Reader) }}

// must holds a view to its invariant: it wrote each record, or checked it against a certified root.
func must[T any](result T, err error) T {
	if err != nil {
		panic("fact: " + err.Error())
	}
	return result
}

// Verify returns the result of q on the view of that root, given the proof from
// Prove. The result may refer to proof.
func Verify[T any](root ident.Hash, proof []byte, q Query[T]) (T, error) {
	r := Reader{mode: verifying, root: root, proof: proof}
	result := q(&r)
	if len(r.proof) > 0 {
		r.fail(errors.New("the proof holds more than the question needs"))
	}
	if r.err != nil {
		var none T
		return none, r.err
	}
	return result, nil
}

func (r *Reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *Reader) nextProof() []byte {
	d := decoder{rest: r.proof}
	proof := d.bytes()
	if r.proof = d.rest; d.short {
		r.fail(errors.New("the proof is cut short"))
	}
	return proof
}

func (r *Reader) get(key []byte) (value []byte, ok bool) {
	switch {
	case r.err != nil:
		return nil, false
	case r.mode == verifying:
		value, ok, err := merkle.Verify(r.root, key, r.nextProof())
		r.fail(err)
		return value, ok
	case r.mode == proving:
		r.part = r.tree.AppendProof(r.part[:0], key)
		if r.proof = appendText(r.proof, r.part); r.blind {
			return nil, false
		}
	}
	return r.tree.Get(key)
}

// record reads and decodes one value. It gives the zero T if there is none.
func record[T any](r *Reader, key []byte, decode func([]byte) (T, error)) (result T, ok bool) {
	value, ok := r.get(key)
	if !ok {
		return result, false
	}
	decoded, err := decode(value)
	if r.fail(err); err != nil {
		return result, false
	}
	return decoded, true
}

func (r *Reader) scan(keys merkle.Range, limit int) (entries []merkle.Entry, next []byte) {
	switch {
	case r.err != nil:
		return nil, nil
	case r.mode == verifying:
		entries, next, err := merkle.VerifyRange(r.root, keys, limit, r.nextProof())
		r.fail(err)
		return entries, next
	case r.mode == proving:
		r.part = r.tree.AppendRangeProof(r.part[:0], keys, limit)
		if r.proof = appendText(r.proof, r.part); r.blind {
			return nil, nil
		}
	}
	entries = slices.Grow(entries, min(limit, r.tree.Count(keys)))
	for key, value := range r.tree.Scan(keys) {
		if len(entries) == limit {
			return entries, key
		}
		entries = append(entries, merkle.Entry{Key: key, Value: value})
	}
	return entries, nil
}

// Page is a run of a list, with nothing left out.
type Page[T any] struct {
	Items []T
	// Next is the `from` of the following page, or nil at the end of the list.
	Next []byte
}

// page reads up to limit records under a prefix. A limit outside 1 to MaxPage means MaxPage.
func page[T any](r *Reader, prefix, from []byte, limit int, decode func(key, value []byte) (T, error)) (p Page[T]) {
	if limit < 1 || limit > MaxPage {
		limit = MaxPage
	}
	keys := merkle.Prefix(prefix)
	keys.From = slices.Concat(prefix, from)
	entries, next := r.scan(keys, limit)
	for _, e := range entries {
		item, err := decode(e.Key, e.Value)
		if r.fail(err); err != nil {
			return Page[T]{}
		}
		p.Items = append(p.Items, item)
	}
	p.Next = bytes.Clone(bytes.TrimPrefix(next, prefix))
	return p
}
