package vfs

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

const (
	pageSize = 4 << 10
	// pagesPerRead is how many pages are compared at a time.
	pagesPerRead = 64
	// unseen stands for the checksum of a page that has been neither read nor written.
	unseen = 0
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	spareRoom  = sync.Pool{New: func() any { return new([pageSize]byte) }}
)

// sums has a checksum of each page of a file that this process has read or written. Nothing that it knows
// can rest on the others. It is safe for concurrent use.
type sums struct {
	mu    sync.Mutex
	pages []uint32
}

func sumOf(page []byte) uint32 { return max(crc32.Checksum(page, castagnoli), unseen+1) }

// readPadded fills p from an offset, with zeros past the file's end. So a last page keeps its checksum when the file grows.
func readPadded(file io.ReaderAt, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	if clear(p[n:]); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// learn notes that a file holds p at an offset. Unless that was just written, it leaves the pages that it knows as they are.
func (s *sums) learn(file io.ReaderAt, p []byte, offset int64, written bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := spareRoom.Get().(*[pageSize]byte)
	defer spareRoom.Put(room)
	for len(p) > 0 {
		i, within := int(offset/pageSize), offset%pageSize
		page := p[:min(int64(len(p)), pageSize-within)]
		p, offset = p[len(page):], offset+int64(len(page))
		if i >= len(s.pages) {
			s.pages = append(s.pages, make([]uint32, i+1-len(s.pages))...)
		}
		if s.pages[i] != unseen && !written {
			continue
		}
		if len(page) < pageSize {
			if err := readPadded(file, room[:], int64(i)*pageSize); err != nil {
				return err
			}
			copy(room[within:], page)
			page = room[:]
		}
		s.pages[i] = sumOf(page)
	}
	return nil
}

// match reports whether a file still has all the pages that are known.
func (s *sums) match(file io.ReaderAt) (bool, error) {
	s.mu.Lock()
	pages := slices.Clone(s.pages)
	s.mu.Unlock()
	room, offset := make([]byte, pagesPerRead*pageSize), int64(0)
	for known := range slices.Chunk(pages, pagesPerRead) {
		if err := readPadded(file, room[:len(known)*pageSize], offset); err != nil {
			return false, err
		}
		for i, sum := range known {
			if sum != unseen && sum != sumOf(room[i*pageSize:][:pageSize]) {
				return false, nil
			}
		}
		offset += int64(len(room))
	}
	return true, nil
}
