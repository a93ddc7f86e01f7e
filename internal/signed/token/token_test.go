package token

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

func FuzzOnlyATrueTokenVerifies(f *testing.F) {
	key, cluster, until := keys.FromSeed[keys.Reader]([32]byte{1}), ident.Cluster{1}, time.Unix(1e9, 0)
	truth := New(key, cluster, Audience{7}, until)
	for _, seed := range []string{truth, truth[:100], truth[:45] + "_" + truth[46:], New(key, ident.Cluster{2}, Audience{7}, until.Add(time.Hour))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, token string) {
		grant, err := Verify(cluster, token)
		if err != nil && token == truth || err == nil && grant != (Grant{key.Public().Array(), until, Audience{7}}) {
			t.Fatalf("%q gave %v, %v", token, grant, err)
		}
	})
}
