package serve

import (
	"net"
	"net/http"
)

// SocketOf returns what is beneath all the wrappers of a request's connection.
func SocketOf(r *http.Request) net.Conn {
	return socketOf(r.Context().Value(connectionKey{}).(*connection).Conn)
}
