package view

import "slices"

// Fork returns a client that has been dealt the same so far.
func (c *Client) Fork() *Client {
	return &Client{dealt: c.dealt, turns: slices.Clone(c.turns), habit: c.habit}
}
