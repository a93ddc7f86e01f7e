//go:build !linux

package memory

type hugePages struct{}

func newHugePages() *hugePages { return nil }

func (*hugePages) cover() {}
