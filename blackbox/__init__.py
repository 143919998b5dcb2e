"""Checks running firemesh nodes through their public interfaces only."""
