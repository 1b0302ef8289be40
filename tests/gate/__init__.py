"""What `./test` runs. CONTRIBUTING.md says how to use it, and journal/decisions/one-queue-of-tests.md why it is so."""
