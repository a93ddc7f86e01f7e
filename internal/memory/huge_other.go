//go:build !linux

package memory

import "time"

type hugePages struct{}

func newHugePages() *hugePages { return nil }

func (*hugePages) cover() {}

func (*hugePages) move(time.Duration) {}
