package ledgerclient

import (
	"slices"
	"time"
)

// roster is the nodes that a client uses at one moment. It never changes once it is shared.
type roster struct {
	adverts []Advert
	all     []*node // the listed ones, and then those that only an advert names
	seated  []*node // those that an advert names
}

func indexOf(nodes []*node, url string) int {
	return slices.IndexFunc(nodes, func(n *node) bool { return n.url == url })
}

// seat adds the node at an advertised address. One that the old roster had keeps what it has yet to be sent.
func (r *roster) seat(c *Client, old *roster, url string) {
	if indexOf(r.seated, url) >= 0 {
		return
	}
	var n *node
	if at := indexOf(old.all, url); at >= 0 {
		n = old.all[at]
	} else {
		n = c.newNode(url)
	}
	r.seated = append(r.seated, n)
	if !slices.Contains(r.all, n) {
		r.all = append(r.all, n)
	}
}

// nodes returns all that the client uses.
func (c *Client) nodes() []*node { return c.roster.Load().all }

// ranked returns them in the order in which to ask, and each one's place in the ranking.
func (c *Client) ranked() (nodes []*node, places []int) {
	c.meeting.Lock()
	defer c.meeting.Unlock()
	places = c.ranking.order(time.Now())
	for _, place := range places {
		nodes = append(nodes, c.nodes()[place])
	}
	return nodes, places
}

// panel returns the nodes whose bare word is counted: the listed or the advertised, whichever has more that answer.
// Both together could hold one liar under two names.
func (c *Client) panel() []*node { return c.panelOf(c.roster.Load()) }

func (c *Client) panelOf(r *roster) []*node {
	answering := func(nodes []*node) (count int) {
		for _, n := range nodes {
			if n.answers.Load() {
				count++
			}
		}
		return count
	}
	if answering(r.seated) > answering(c.listed) {
		return r.seated
	}
	return c.listed
}
