# Sourced after lib.sh. Frames from the switch x that claim to have passed the firewall.
# learn_token: the token that e admits from x
learn_token() { TOKEN=$(token e x); [ -n "$TOKEN" ]; }
# forgery_arrives: a frame with that token and pay's last header comes to e's host
forgery_arrives() { forged x:e "$TOKEN"; [ "$DELIVERED" -gt 0 ]; }
