// An HTTP service that checks each request's bearer token through the agent on its host.
//
// Usage: node service.mjs PORT AGENT_PORT

import { createServer } from "node:http";

const REQUIRED_SCOPE = "ledger:read";
// The agent tries the gateways for up to 2 s.
const AGENT_TIMEOUT_MS = 3000;
const [port, agentPort] = process.argv.slice(2).map(Number);

/**
 * Returns the status for the end user, and the account if that is 200. Never cache the result.
 * @param {string} authorization
 * @returns {Promise<{status: number, account: string | null}>}
 */
async function checkToken(authorization) {
  try {
    const response = await fetch(`http://127.0.0.1:${agentPort}/v1/auth?scope=${REQUIRED_SCOPE}`, {
      headers: { authorization },
      signal: AbortSignal.timeout(AGENT_TIMEOUT_MS),
    });
    await response.arrayBuffer();
    return { status: response.status, account: response.headers.get("Tessaly-Account") };
  } catch {
    return { status: 503, account: null };
  }
}

createServer(async (request, response) => {
  const { status, account } = await checkToken(request.headers.authorization ?? "");
  response.statusCode = status;
  response.end(status === 200 ? `hello, ${account}\n` : "");
}).listen(port, "127.0.0.1");
