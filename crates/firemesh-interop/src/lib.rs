//! NMEA, gpsd, MAVLink, Cursor-on-Target and perimeter formats.
