// Package packed is a table of strings in which the collector finds next to no pointers. A map of a million
// strings costs each collection two million misses of the cache. See journal/flat-tables.md.
package packed

import (
	"hash/maphash"
	"strings"
)

// Table maps each key to a text and a V, which should hold no pointer. Its rows are numbered from 0. The zero Table is
// empty, and one must not be copied. The strings that it returns never change, but keep its memory alive.
type Table[V any] struct {
	rows []row[V]
	// index goes by a secret 128-bit hash, which two keys never share.
	index map[digest]int32
	// log has each row's key and then its text, and unused counts the bytes of rows that are gone.
	log    strings.Builder
	unused int
}

type row[V any] struct {
	start     int
	key, text int32
	value     V
}

type digest [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestOf(key string) digest {
	return digest{maphash.String(seeds[0], key), maphash.String(seeds[1], key)}
}

// Len counts the rows.
func (t *Table[V]) Len() int { return len(t.rows) }

// Find returns the number of a key's row.
func (t *Table[V]) Find(key string) (int, bool) {
	i, found := t.index[digestOf(key)]
	return int(i), found
}

// Row returns one by its number. The pointer is good until the table changes.
func (t *Table[V]) Row(i int) (key, text string, value *V) {
	r := &t.rows[i]
	both := r.in(t.log.String())
	return both[:r.key], both[r.key:], &r.value
}

func (r *row[V]) in(log string) string { return log[r.start:][:r.size()] }
func (r *row[V]) size() int            { return int(r.key) + int(r.text) }

// Put replaces a key's row, or adds a last one.
func (t *Table[V]) Put(key, text string, value V) {
	r, d := row[V]{t.log.Len(), int32(len(key)), int32(len(text)), value}, digestOf(key)
	t.log.WriteString(key)
	t.log.WriteString(text)
	if i, found := t.index[d]; found {
		r, t.rows[i] = t.rows[i], r
		t.release(r)
		return
	}
	if t.index == nil {
		t.index = map[digest]int32{}
	}
	t.index[d], t.rows = int32(len(t.rows)), append(t.rows, r)
}

// Delete puts the last row in the place of a key's, and reports whether that had one.
func (t *Table[V]) Delete(key string) bool {
	d, last := digestOf(key), len(t.rows)-1
	i, found := t.index[d]
	if found {
		gone := t.rows[i]
		moved, _, _ := t.Row(last)
		t.index[digestOf(moved)], t.rows[i] = i, t.rows[last]
		t.rows = t.rows[:last]
		delete(t.index, d)
		t.release(gone)
	}
	return found
}

// release writes the log anew once most of it is unused.
func (t *Table[V]) release(gone row[V]) {
	if t.unused += gone.size(); 2*t.unused <= t.log.Len() {
		return
	}
	old := t.log.String()
	t.log.Reset()
	t.log.Grow(len(old) - t.unused)
	t.unused = 0
	for i := range t.rows {
		r := &t.rows[i]
		both := r.in(old)
		r.start = t.log.Len()
		t.log.WriteString(both)
	}
}
