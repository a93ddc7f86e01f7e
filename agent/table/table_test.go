package table_test

import (
	"reflect"
	"testing"

	"github.com/cairn-sdn/cairn/agent/table"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestParseTakesAnEntryAndNoOtherFlow(t *testing.T) {
	want := table.Backup{Failed: 1, Hops: table.Hops{2, 3}}
	if got, err := table.Parse(want.Entry().Flow()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if got, err := table.Parse(&pb.Flow{Priority: 7}); err == nil {
		t.Errorf("an ordinary flow is %v", got)
	}
}
