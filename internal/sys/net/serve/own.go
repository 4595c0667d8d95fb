package serve

import "net"

// OnThisMachine returns the URL at which a command beside the node reaches its client port. A cluster's own certificates are good for localhost.
func (c Config) OnThisMachine() string {
	host, port, _ := net.SplitHostPort(c.Listen) // the call fails, and names the address
	if ip := net.ParseIP(host); host == "" || ip.IsUnspecified() || ip.Equal(net.IPv4(127, 0, 0, 1)) {
		host = "localhost"
	}
	if c.TLSCert != "" {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}
