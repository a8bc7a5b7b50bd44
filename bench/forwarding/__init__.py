"""Benchmarks of forwarding through the kernel, with real packets."""
