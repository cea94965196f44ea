"""What the scripts share. Everything listens on loopback, and is stopped at the end."""
