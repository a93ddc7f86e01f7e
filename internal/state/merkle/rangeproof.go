package merkle

import "slices"

// Entry is a key and its value.
type Entry struct{ Key, Value []byte }

// AppendRangeProof appends a proof of the first limit entries in r, and of the key
// that follows them in r, if any.
func (t Tree) AppendRangeProof(proof []byte, r Range, limit int) []byte {
	if t.root == 0 {
		return proof
	}
	defer t.pin.keep()
	scan(t.root.node(), r, func(p page) bool {
		return p.each(func(key, _ []byte) bool {
			if limit--; limit < 0 {
				r.To = slices.Concat(key, []byte{0})
			}
			return limit >= 0
		})
	})
	return appendPartial(proof, t.root.node(), r.enters)
}

// VerifyRange checks a proof from Tree.AppendRangeProof against root. It returns the
// first limit entries in r, with none left out, and the key from which the next
// page starts. That key is nil when r holds no more.
func VerifyRange(root Hash, r Range, limit int, proof []byte) (entries []Entry, next []byte, err error) {
	if root == (Hash{}) && len(proof) == 0 {
		return nil, nil, nil
	}
	w := takeWorkshop()
	defer w.leave()
	shown, err := w.decodePartial(proof)
	if err != nil {
		return nil, nil, err
	}
	defer w.release(shown)
	if shown.node().hash != root {
		return nil, nil, invalid("the range proof does not lead to this root")
	}
	end := scan(shown.node(), r, func(p page) bool {
		return slices.Clone(p).each(func(key, value []byte) bool {
			if len(entries) >= limit {
				next = key
				return false
			}
			entries = append(entries, Entry{key, value})
			return true
		})
	})
	if end == scanBlocked {
		return nil, nil, invalid("the range proof hides part of the range")
	}
	return entries, next, nil
}
