package prefetch

import "unsafe"

// line is the size of a cache line.
const line = 64

// List gathers addresses, and asks for them back to back. A request holds up its core until the address has
// been translated, and only those that are a few instructions apart are translated at once. So where
// finding each address takes some work, a List is several times faster than asking for each as it is found.
// The zero List is empty.
type List struct {
	count int
	lines [128]uintptr
}

// Add lists the cache line at p.
func (l *List) Add(p unsafe.Pointer) {
	if l.count == len(l.lines) {
		l.Fetch()
	}
	l.lines[l.count] = uintptr(p)
	l.count++
}

// AddSpan lists size bytes from p on.
func (l *List) AddSpan(p unsafe.Pointer, size int) {
	for at, end := uintptr(p)&^(line-1), uintptr(p)+uintptr(size); at < end; at += line {
		if l.count == len(l.lines) {
			l.Fetch()
		}
		l.lines[l.count] = at
		l.count++
	}
}

// Fetch asks for what has been listed, and empties the list.
func (l *List) Fetch() {
	if l.count > 0 {
		each(&l.lines[0], l.count)
		l.count = 0
	}
}
