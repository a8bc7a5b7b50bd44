"""What the system tests are built from: a private network, routers on it, and waiting."""
