# A receiver without RMC had no velocity through gpsd

Found by a model that did not write the code, and reproduced with gpsd 3.22 and an unchanged node.

- **Symptom:** With GGA, VTG and ZDA, a moving unit had no velocity. A crew then counts as heading for the nearest edge, which raises false alerts.
- **Cause:** gpsd's reports had no course for this receiver.
- **Fix:** The velocity comes from the VTG that gpsd passes on. Sentences name no device, so it is not used while gpsd serves several.
- **Test:** `gpsd_fix_takes_the_velocity_of_vtg_unless_another_device_may_have_sent_it`.
