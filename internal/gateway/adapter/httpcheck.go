package adapter

import (
	"context"
	"net/http"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

// httpCheck is an HTTP request that consists of one check. It waits on its goroutine in net/http, and without one in the poller.
type httpCheck struct {
	*requestBuffers
	response http.ResponseWriter
	request  *http.Request
	// writeResponse is the protocol's answer to the check's result, or to an error in the request.
	writeResponse func(c *httpCheck, checked *tessalyv1.CheckResponse, err error)

	// authorization is as for buildCallerContext.
	authorization []string
	tokenString   string
	sendTime      int64
	requirement   registry.Requirement
}

// beginCheck must be followed by one call of run, Respond or release.
func beginCheck(response http.ResponseWriter, request *http.Request, writeResponse func(*httpCheck, *tessalyv1.CheckResponse, error)) *httpCheck {
	buffers := acquireBuffers()
	buffers.check = httpCheck{requestBuffers: buffers, response: response, request: request, writeResponse: writeResponse}
	return &buffers.check
}

// runWithParameters is run with the requirement and the send time of c.parameters, unless the request has parseErr.
func (c *httpCheck) runWithParameters(parseErr error) {
	if parseErr != nil {
		c.Respond(nil, parseErr)
		return
	}
	c.sendTime, c.requirement = c.parameters.readSendTime(c.request), c.parameters.getRequirement()
	c.run()
}

func (c *httpCheck) run() {
	checker, ctx, bootID := completePeer(c.request).checker, c.request.Context(), c.request.Header[bootIDHeader]
	if inline, isInline := c.response.(*httpserver.Response); isInline {
		inline.Defer()
		checker.StartCheck(ctx, c.authorization, bootID, c.tokenString, c.sendTime, c.requirement, &c.checked, c)
	} else {
		// net/http cancels the context when the caller half-closes its connection. A check has its own timeout.
		c.Respond(checker.Check(context.WithoutCancel(ctx), c.authorization, bootID, c.tokenString, c.sendTime, c.requirement, &c.checked))
	}
}

// Post implements CheckResponder.
func (c *httpCheck) Post(task func()) { c.response.(*httpserver.Response).Post(task) }

// Respond implements CheckResponder. It ends the use of c.
func (c *httpCheck) Respond(checked *tessalyv1.CheckResponse, err error) {
	c.writeResponse(c, checked, err)
	if inline, isInline := c.response.(*httpserver.Response); isInline {
		inline.Finish()
	}
	c.release()
}
