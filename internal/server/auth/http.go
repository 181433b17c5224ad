package auth

import (
	"fmt"
	"net/http"
)

// RequireRole serves next only to requests whose HTTP basic credentials have at
// least the given role. On a nil *Users it serves every request.
func (u *Users) RequireRole(required Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		switch role := u.Authenticate(name, password); {
		case role == RoleNone:
			w.Header().Set("WWW-Authenticate", `Basic realm="slotkv", charset="UTF-8"`)
			http.Error(w, "authentication required", http.StatusUnauthorized)
		case role < required:
			http.Error(w, fmt.Sprintf("user %q has role %s, expected %s", name, role, required), http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
