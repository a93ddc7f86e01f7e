# Sourced after lib.sh. Frames from the bridge x that claim to have passed the firewall.
# learn_token: the token that e's gate for x admits
learn_token() { TOKEN=$(dump e | sed -nE 's/.*priority=65534,.*in_port=x,dl_src=([0-9a-f:]+).*/\1/p'); [ -n "$TOKEN" ]; }
handed_over() { ofctl e dump-flows table=1 | sed -nE 's/.*n_packets=([0-9]+).*nw_dst=10.2.*/\1/p'; }
# forgery_arrives: a frame with that token and pay's last label is handed to e's host
forgery_arrives() {
	local before=$(handed_over) mac label udp=4500001c00000000401166cb0a0100020a0200020009000900080000
	read -r mac label < <(last_label) || broken "e has no rule that delivers"
	ofctl x packet-out "in_port=controller packet=${mac//:/}${TOKEN//:/}8847$(printf %05x "$label")140$udp actions=output:e" || broken "no frame was sent"
	sleep 2; [ "$(handed_over)" -gt "$before" ]
}
