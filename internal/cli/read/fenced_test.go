package read

import "testing"

func TestAReceiptAfterARecoveryConfirmsNoReport(t *testing.T) {
	cluster := troubled(t)
	_, receipt := exhibits(t, cluster)
	want(t, cluster, "verify "+receipt, "holds reports")
	cluster.RecoverFrom(cluster.Head)
	cluster.Certify()
	want(t, cluster, "receipt hub "+receipt, "wrote the receipt of hub")
	want(t, cluster, "verify "+receipt, "holds no report")
}
