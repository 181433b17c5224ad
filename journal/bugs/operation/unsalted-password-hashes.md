# The users file held passwords as plain SHA-256

**Found by** a review of the manual against the code.

**Cause.** Generated passwords have 130 random bits, so no salt was thought necessary. But a file that an operator wrote could not have a salt either, which exposed equal and precomputed passwords.

**Fix.** A file of version 2, which a new one is, gets a salt for each new password. One of version 1 stays readable for 0.5.0.

**Cost.** Up to two more hashes for a login. Release 0.5.0 cannot read a new file. The hash is still fast, so a weak password can be guessed from the file.

**Test.** `TestPasswordsAreSaltedExceptInAFileOfRelease050`.
