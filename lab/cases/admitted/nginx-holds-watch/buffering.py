"""buffering.py on|off: a proxy that, like nginx, passes a response on in buffers of 4 KiB, unless that says X-Accel-Buffering: no."""
import http.client, http.server, sys


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        mirror = http.client.HTTPConnection("127.0.0.1:7480")
        mirror.request("POST", self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        answer = mirror.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        read = answer.read if sys.argv[1] == "on" and answer.getheader("X-Accel-Buffering") != "no" else answer.read1
        while data := read(4096):
            self.wfile.write(data)


http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Proxy).serve_forever()
