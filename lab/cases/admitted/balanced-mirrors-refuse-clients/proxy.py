"""proxy.py PORT MIRROR_PORT...: a reverse proxy on loopback, which sends each request to the next mirror."""
import http.client, http.server, itertools, sys

mirrors = itertools.cycle(map(int, sys.argv[2:]))


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        mirror = http.client.HTTPConnection('127.0.0.1', next(mirrors))
        mirror.request(self.command, self.path, self.rfile.read(int(self.headers.get('Content-Length', 0))), dict(self.headers))
        answer = mirror.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != 'transfer-encoding':
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer.read())

    do_GET = do_HEAD = do_POST


http.server.ThreadingHTTPServer(('127.0.0.1', int(sys.argv[1])), Proxy).serve_forever()
