//! Drone conflict, burned ground and overdue alerts.
