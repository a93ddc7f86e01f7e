package health

import (
	"strings"
	"testing"
)

func TestCutsCostAsManyControllersAsCoverThem(t *testing.T) {
	for _, c := range []struct {
		alive, cuts string
		want        int
	}{
		{"abcdefg", "ab", 6}, {"abcdefg", "ab ac", 6}, {"abcdefg", "ab cd", 5}, {"abcdef", "ab", 5}, {"abcdefg", "ab bc ca", 5}, {"abcdefg", "ab bc de", 5},
	} {
		if got := MostInTouch(strings.Split(c.alive, ""), func(a, b string) bool { return strings.Contains(c.cuts, a+b) }); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
