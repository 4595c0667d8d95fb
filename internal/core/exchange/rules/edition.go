package rules

// Draft is the edition that the guest is built for, and is how many images are retired. No chain runs it.
const Draft = 5

// since reports whether the rules in force are an edition's or later ones. Each use is a switch, without which the native
// rules would part from a retired image. In the guest it is a constant.
func (x *exchange) since(edition uint32) bool { return x.host.edition() >= edition }
