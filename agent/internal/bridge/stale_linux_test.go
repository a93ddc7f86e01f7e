package bridge

import (
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAnOldStateFileRevivesNoRule(t *testing.T) {
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	rules := func() int {
		s.worker.book.mu.Lock()
		defer s.worker.book.mu.Unlock()
		return len(s.worker.book.decided)
	}
	removed := ingress(1, sender, prefixOf(1), 1)
	s.decide(removed)
	old := must.Get(os.ReadFile(s.config.State))
	s.worker.book.Install(nil, []*pb.Flow{removed.Entry().Flow()})
	s.decide(ingress(2, sender, prefixOf(2), 1))
	s.until(func() bool { return must.Get(s.config.Switch.StateSerial(t.Context())) == s.worker.file.serial.Load() })
	s.stop()
	if s.start(); rules() != 1 {
		t.Errorf("its own file gives %d rules", rules())
	}
	s.stop()
	must.Pass(t, os.WriteFile(s.config.State, old, 0o600))
	if s.start(); rules() != 0 {
		t.Errorf("an old copy gives %d rules", rules())
	}
}

func TestAPortWhoseDeviceIsDeletedIsDark(t *testing.T) {
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.onHost(sender, "ip link delete dev eth0")
	ps := s.worker.ports
	s.until(func() bool { // For a moment it is merely down.
		ps.mu.Lock()
		defer ps.mu.Unlock()
		return !ps.named[sender].Live && ps.named[sender].Address == [6]byte{}
	})
	if ps.look().present[sender] {
		t.Error("it is taken to be lit")
	}
}
