# An export during `import files` wrote a corrupt file

**Found by:** an independent test of import and export.

**Symptom:** slotkv refused its own file as malformed.

**Cause:** The staging key of a half-loaded stream has pending entries without owners, and was exported like any key.

**Fix:** An export omits the staging keys and markers of imports.

**Test:** `TestExportOmitsTheTemporaryKeysOfAnImport`.
