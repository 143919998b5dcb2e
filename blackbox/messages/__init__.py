"""Emergencies, duty states and orders on a small fleet."""
