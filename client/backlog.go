package client

// minBacklogLimit is the number of unanswered checks that is allowed even while they form a standing queue.
const minBacklogLimit = 2048

var errBacklogFull = newError(ReasonOverloaded, "the gateways answer more slowly than checks arrive")

// admitCheck counts a new check as outstanding, or returns the error that refuses it.
func (c *Client) admitCheck() error {
	count := c.outstandingCheckCount.Add(1)
	var err error
	if !c.backlog.Allows(count) {
		err = errBacklogFull
	} else if count > int64(c.options.MaxOutstandingChecks) {
		err = newError(ReasonOverloaded, "the client has MaxOutstandingChecks=%d unanswered checks", c.options.MaxOutstandingChecks)
	}
	if err != nil {
		c.outstandingCheckCount.Add(-1)
	}
	return err
}
