package transport

import "net/http"

// recipientHeader holds the address that the sender dialed. While a DNS record is stale, that address
// can resolve to another process, and a pooled connection would outlive the record.
const recipientHeader = "Slotkv-Recipient"

// checkRecipient refuses a request for another process and closes its connection, so that the
// sender resolves the address again.
func (e *Endpoint) checkRecipient(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch recipient := r.Header.Get(recipientHeader); {
		case recipient == "" || recipient == e.config.Address:
			next.ServeHTTP(w, r)
		case e.config.IsAlias != nil && e.config.IsAlias(recipient):
			next.ServeHTTP(closeOnErrorWriter{w}, r)
		default:
			writeError(closeOnErrorWriter{w}, Errorf(CodeUnavailable, "address %s resolves to the process that advertises %s", recipient, e.config.Address))
		}
	})
}

// closeOnErrorWriter closes the connection after an error response.
type closeOnErrorWriter struct{ http.ResponseWriter }

func (w closeOnErrorWriter) WriteHeader(statusCode int) {
	if statusCode >= http.StatusBadRequest {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap lets http.ResponseController reach the connection.
func (w closeOnErrorWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
