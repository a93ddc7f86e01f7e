package netfile

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// Rate is in bits a second. As a capacity 0 is no limit, and as a bandwidth it reserves nothing.
type Rate uint64

// The bounds of a rate. A switch's meter counts kilobits in 32 bits.
const (
	MinRate Rate = 8_000
	MaxRate Rate = 4_000_000_000_000
)

// bareRate is the least that may go with no unit. Other tools mean kilobits, megabits or gigabits by a smaller number.
const bareRate = 1_000_000

const ratePrefixes = "kMGT"

var rateForm = regexp.MustCompile(`^(\d{1,16}(?:\.\d{1,16})?(?:[eE]\+?\d\d?)?) ?([kKmMgGtT]?)(.*)$`)

// ParseRate reads one such as 500M, 2.5G or 10 Gbit/s, or no text as 0. An error reads on from the text's quotation.
func ParseRate(text string) (Rate, error) {
	if text == "" {
		return 0, nil
	}
	parts := rateForm.FindStringSubmatch(text)
	if parts == nil {
		return 0, errNoRate
	}
	if grouped.MatchString(parts[1]) && strings.HasSuffix(parts[1], "0") {
		return 0, errors.New("may have a thousands separator; write it without one, or without the zeros at its end")
	}
	prefix, unit := strings.ToLower(parts[2]), strings.ToLower(parts[3])
	switch unit {
	case "", "bit", "bits", "bit/s", "bits/s":
	case "b", "bps", "b/s", "byte/s", "bytes/s":
		if parts[3][0] == 'B' || len(unit) > len("bps") {
			return 0, errors.New("may be in bytes; write bits a second, as in 500M or 10 Gbit/s")
		}
	default:
		return 0, errNoRate
	}
	bits, _ := new(big.Rat).SetString(parts[1]) // The pattern admits only numbers.
	for i := 0; prefix != "" && i <= strings.Index(strings.ToLower(ratePrefixes), prefix); i++ {
		bits.Mul(bits, big.NewRat(1000, 1))
	}
	switch n := bits.Num(); {
	case n.Sign() == 0:
		return 0, errors.New("could mean nothing or no limit; leave it empty for no limit")
	case prefix+unit == "" && bits.Cmp(big.NewRat(bareRate, 1)) < 0:
		return 0, errors.New("has no unit; write it as in 500M or 10G")
	case !bits.IsInt() || !n.IsUint64() || !Rate(n.Uint64()).Valid():
		return 0, fmt.Errorf("is not a whole number of bits a second from %v to %v", MinRate, MaxRate)
	default:
		return Rate(n.Uint64()), nil
	}
}

var errNoRate = errors.New("is not a rate in bits a second, such as 500M, 2.5G or 10 Gbit/s")

// Valid reports whether a rate may be stated.
func (r Rate) Valid() bool { return r == 0 || r >= MinRate && r <= MaxRate }

// String returns the text that ParseRate reads as the rate.
func (r Rate) String() string {
	if r == 0 {
		return ""
	}
	unit, i := Rate(1000), 0
	for ; i < len(ratePrefixes)-1 && r >= 1000*unit; i++ {
		unit *= 1000
	}
	fraction := fmt.Sprintf(".%0*d", 3*(i+1), uint64(r%unit))
	return fmt.Sprint(uint64(r/unit), strings.TrimSuffix(strings.TrimRight(fraction, "0"), "."), ratePrefixes[i:i+1])
}

// Phrase returns the words to put after a link's description, if it has a capacity.
func (r Rate) Phrase() string {
	if r == 0 {
		return ""
	}
	return ", capacity " + r.String()
}

// Rate returns a cell that must be a rate, or empty.
func (r *Row) Rate(column int) Rate {
	r.RefuseGrouped(column)
	rate, err := ParseRate(strings.Join(strings.Fields(r.pointed(column)), " "))
	if err != nil {
		r.reject(column, err.Error())
	}
	return rate
}
