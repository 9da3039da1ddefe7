"""Backups, drills and audits claim only what holds, and destroy nothing."""
