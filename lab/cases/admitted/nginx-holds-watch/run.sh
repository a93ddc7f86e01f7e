#!/bin/bash
# A mirror is shared through nginx, with nothing but proxy_pass. A desk watches through it while a link is drained. Right: the watch prints the drain.
# CONTROL=1: proxy_buffering is off. Without nginx on the PATH, buffering.py stands in for it.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../cluster.sh"
triangle; cluster; mirror; must mirror_fresh
buffering=on; control && buffering=off
if command -v nginx > /dev/null; then
	cat > nginx.conf <<-END
		user root; pid nginx.pid; events {}
		http { access_log off; $(for kind in client_body proxy fastcgi uwsgi scgi; do echo "${kind}_temp_path $kind;"; done)
			server { listen 127.0.0.1:8080; location / { proxy_pass http://127.0.0.1:7480; proxy_buffering $buffering; } } }
	END
	must nginx -p "$PWD" -e nginx.log -c nginx.conf
else
	python3 "$HERE/buffering.py" $buffering 2> /dev/null &
fi
must await 10 ctl route a c --mirror http://127.0.0.1:8080
ctl watch --mirror http://127.0.0.1:8080 > watch.log 2>&1 &
sleep 2; must ctl drain a 2 $ONCALL
await 12 grep -q 'plan: now' watch.log && right "the watch printed the drain"
cat watch.log
bug "a watch through the proxy prints nothing"
