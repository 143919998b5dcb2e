# Refusals lacked their cause, or were missing

- **Found by:** a model that did not write the code, on running processes. A 405 had no body, `submit` reported a broken pipe for
  a 401, KML with an undeclared `xsi` prefix was refused, and the static files were served to other sites.
- **Cause:** The router had no fallback for methods. The node closed the connection during the upload. The XML parser is strict.
  The site guards shared a layer with the token.
- **Fix:** A JSON fallback, `Expect: 100-continue`, a declaration for up to four missing prefixes, and site guards on every path.
- **Test:** `wrong_method_gets_a_json_error`, `large_submission_without_the_token_reports_the_refusal`,
  `kml_with_undeclared_prefixes_is_read`, `static_files_are_refused_to_other_sites`.
