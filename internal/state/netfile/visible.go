package netfile

import (
	"strings"
	"unicode/utf8"
)

// invisible lists, in order, the control, format and private characters of Unicode 15.0, and its separators
// but for the space. It decides whether a block is valid, so it is not taken from the toolchain, and may never grow.
var invisible = [][2]rune{
	{0x0000, 0x001F}, {0x007F, 0x00A0}, {0x00AD, 0x00AD}, {0x0600, 0x0605}, {0x061C, 0x061C}, {0x06DD, 0x06DD},
	{0x070F, 0x070F}, {0x0890, 0x0891}, {0x08E2, 0x08E2}, {0x1680, 0x1680}, {0x180E, 0x180E}, {0x2000, 0x200F},
	{0x2028, 0x202F}, {0x205F, 0x2064}, {0x2066, 0x206F}, {0x3000, 0x3000}, {0xD800, 0xF8FF}, {0xFEFF, 0xFEFF},
	{0xFFF9, 0xFFFB}, {0x110BD, 0x110BD}, {0x110CD, 0x110CD}, {0x13430, 0x1343F}, {0x1BCA0, 0x1BCA3},
	{0x1D173, 0x1D17A}, {0xE0001, 0xE0001}, {0xE0020, 0xE007F}, {0xF0000, 0x10FFFF},
}

// IsVisible reports whether text is one line of UTF-8 with nothing hidden in it. Every build gives the same answer.
func IsVisible(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool {
		for _, span := range invisible {
			if c <= span[1] {
				return c >= span[0]
			}
		}
		return true
	})
}
