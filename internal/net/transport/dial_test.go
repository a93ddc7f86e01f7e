package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestADialGetsPastAddressesThatHangOrRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			switch addr {
			case "hangs":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refuses":
				return nil, net.ErrClosed
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		began := time.Now()
		if _, err := dialAny(t.Context(), dial, []string{"hangs", "refuses", "hangs", "answers"}); err != nil || time.Since(began) != 2*headStart {
			t.Errorf("it ends with %v after %v", err, time.Since(began))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := dialAny(ctx, dial, []string{"refuses", "hangs"}); !errors.Is(err, net.ErrClosed) {
			t.Errorf("with no address that answers, it ends with %v", err)
		}
	})
}
