"""An HTTP service that checks each request's bearer token through the agent on its host.

Usage: service.py PORT AGENT_PORT
"""

import http.client
import http.server
import sys

REQUIRED_SCOPE = "ledger:read"
# The agent tries the gateways for up to 2 s.
AGENT_TIMEOUT_SECONDS = 3


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def setup(self) -> None:
        super().setup()
        self.agent = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]), timeout=AGENT_TIMEOUT_SECONDS)

    def check_token(self) -> tuple[int, str]:
        """Returns the status for the end user, and the account if that is 200. Never cache the result."""
        try:
            authorization = self.headers.get("Authorization", "")
            self.agent.request("GET", f"/v1/auth?scope={REQUIRED_SCOPE}", headers={"Authorization": authorization})
            with self.agent.getresponse() as response:
                response.read()
                return response.status, response.getheader("Tessaly-Account", "")
        except (OSError, ValueError, http.client.HTTPException):
            self.agent.close()
            return 503, ""

    def do_GET(self) -> None:
        status, account = self.check_token()
        body = f"hello, {account}\n".encode() if status == 200 else b""
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
