package outcome

import (
	"errors"
	"fmt"
	"testing"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

var replyTexts = map[Error]string{
	NewRefusal(Overloaded):         "UNAVAILABLE the shard is overloaded; the command was not executed",
	NewRefusal(DiskFull):           "OOM command not allowed while the shard's disk is full",
	NewRefusal(Memory):             membudget.ErrExhausted.Error(),
	NewRefusal(Moved):              "UNAVAILABLE another shard owns the slot; the command was not executed",
	NewRefusal(255):                "UNAVAILABLE the request could not be served; the command was not executed",
	NewRedirect(7, "[::1]:6379"):   "MOVED 7 ::1:6379",
	NewUnknown(LeadershipLost):     "UNKNOWNOUTCOME the leader lost its quorum; the command may or may not have been executed",
	NewFailure("OOM bag full"):     "OOM bag full",
	{Unknown, Interrupted, "slot"}: "UNKNOWNOUTCOME slot",
	{}:                             "",
}

func TestFormatReply(t *testing.T) {
	for err, expected := range replyTexts {
		if actual := err.FormatReply(); actual != expected {
			t.Errorf("FormatReply of %#v is %q, expected %q", err, actual, expected)
		}
	}
}

func TestClassifyIgnoresText(t *testing.T) {
	refusal := NewRefusal(Overloaded)
	for err, expected := range map[error]Kind{
		nil:                               0,
		refusal:                           NotExecuted,
		fmt.Errorf("call: %w", refusal):   NotExecuted,
		membudget.ErrExhausted:            NotExecuted,
		NewUnknown(NoAnswer):              Unknown,
		errors.New(refusal.FormatReply()): Failed,
	} {
		if actual := Classify(err).Kind; actual != expected {
			t.Errorf("Classify(%#v) has kind %d, expected %d", err, actual, expected)
		}
	}
}

func TestEncodingRoundTrip(t *testing.T) {
	for original := range replyTexts {
		encoded := original.AppendEncoded(nil)
		decoded, rest, err := Decode(append(encoded, 'x'))
		if err != nil || decoded != original || string(rest) != "x" {
			t.Errorf("Decode returned %#v, %q, %v, expected %#v", decoded, rest, err, original)
		}
		for length := range encoded {
			if _, _, err := Decode(encoded[:length]); err == nil {
				t.Errorf("Decode accepted %d of the %d bytes of %#v", length, len(encoded), original)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(NewRedirect(1, "host:1").AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, _, err := Decode(encoded)
		if err != nil {
			return
		}
		if again, _, err := Decode(decoded.AppendEncoded(nil)); err != nil || again != decoded {
			t.Errorf("%q was decoded again as %#v with error %v", decoded.FormatReply(), again, err)
		}
	})
}
