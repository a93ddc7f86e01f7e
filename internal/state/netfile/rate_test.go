package netfile_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestRatesAreReadOrRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]netfile.Rate{
		"": 0, "500M": 500e6, "2.5G": 2.5e9, "10 Gbit/s": 10e9, "100 mbps": 100e6, "64kb/s": 64e3, "1.544M": 1_544_000, "1000000000": 1e9, "1E+09": 1e9, "9600bit/s": 9600, "4T": 4e12,
	} {
		if got, err := netfile.ParseRate(text); got != want || err != nil {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"100": "no unit", "1.000M": "thousands", "2.500 Mbit/s": "thousands", "10 GB/s": "bytes", "5MBps": "bytes", "1GB": "bytes", "0": "no limit", "0G": "no limit", "1,5G": "not a rate", "1Gi": "not a rate",
		"-1G": "not a rate", "10GE": "not a rate", "fast": "not a rate", "5T": "from 8k to 4T", "1k": "from 8k to 4T", "8.0001k": "whole number", "1e99": "from 8k to 4T",
	} {
		if got, err := netfile.ParseRate(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
}

func TestRatesAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	for row, want := range map[string]string{
		"x;e-line;a;1;b;1;2,5G": "2.5G", "x;e-line;a;1;b;1;2,048 Mbit/s": "2.048M", "x;e-line;a;1;b;1;1,00E+10": "10G", "x;e-line;a;1;b;1;10\u00a0Gbit/s": "10G",
		`x,e-line,a,1,b,1,"2,5G"`: "2.5G", "x,e-line,a,1,b,1,2.048M": "2.048M", "x;e-line;a;1;b;1;1,000M": "", "x;e-line;a;1;b;1;2.048M": "",
		"x;e-line;a;1;b;1;1,000,000": "", "x;e-line;a;1;b;1;1.000,5M": "", `x,e-line,a,1,b,1,"2,048M"`: "", "x\te-line\ta\t1\tb\t1\t2,048M": "",
	} {
		header := strings.ReplaceAll("name,type,from,from_port,to,to_port,bandwidth\n", ",", row[1:2])
		services, _, err := netfile.ScanServices(strings.NewReader(header+row), "services.csv")
		if (err != nil) != (want == "") || err == nil && services[0].Bandwidth.String() != want {
			t.Errorf("%q is read as %v, %v", row, services, err)
		}
	}
}

func TestAFlagTakesARateAsItIsPrinted(t *testing.T) {
	if s, err := netfile.ParseService([]string{"x", "10.0.0.0/8", "a", "b", "bandwidth=2.048M"}); s.Bandwidth != 2_048_000 || err != nil {
		t.Errorf("got %v, %v", s, err)
	}
}

func FuzzARateIsWrittenAsItIsRead(f *testing.F) {
	for _, text := range []string{"500M", "2.000000001 Gbit/s", "8001bps", "1e9"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rate, _ := netfile.ParseRate(text)
		if again, err := netfile.ParseRate(rate.String()); again != rate || err != nil || !rate.Valid() {
			t.Errorf("%q is read as %d, written as %q, and read again as %d, %v", text, rate, rate, again, err)
		}
	})
}

func TestAFolderKeepsItsRates(t *testing.T) {
	dir, n := t.TempDir(), viewtest.Ring(3, 1)
	n.Links[1].Capacity = 2.5e9
	n.Services = []netfile.Service{{Name: "x", Line: true, From: "s0", FromPort: "p", To: "s1", ToPort: "p", Bandwidth: 1_544_000}}
	must.Pass(t, netfile.Write(dir, n))
	if got := must.Get(netfile.Read(dir)); !slices.Equal(got.Links, n.Links) || !slices.Equal(got.Services, n.Services) || !got.HasCapacities {
		t.Errorf("got %+v", got)
	}
}
