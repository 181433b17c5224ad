package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/objectstore"
)

func newBackupKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new key for --encryption-key-file",
		Long:  "Write a new key for --encryption-key-file, in the format of age-keygen. Keep a copy elsewhere: without it no backup can be read.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := objectstore.GenerateKey()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = file.WriteString(key)
			return errors.Join(err, file.Sync(), file.Close())
		},
	}
}

func readEncryptionKey(path string) (string, error) {
	content, err := fsutil.ReadTextFile(path)
	if err == nil && len(content) == 0 {
		err = fmt.Errorf("%s is empty", path)
	}
	return string(content), err
}
