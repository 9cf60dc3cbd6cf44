-- The settings on which a result can depend, and their defaults. A reload of the configuration
-- file changes open sessions without a barrier, so each setting needs a source that overrides it.

-- A query over the names would cost several times as much.
DO $$
DECLARE
  names CONSTANT text[] := '{role, search_path, row_security, transform_null_equals, array_nulls,
    standard_conforming_strings, timezone, datestyle, intervalstyle, bytea_output, lc_monetary,
    lc_numeric, lc_time, default_text_search_config, extra_float_digits, gin_fuzzy_search_limit,
    quote_all_identifiers, timezone_abbreviations, xmlbinary}';
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.list_setting_names() RETURNS text[] LANGUAGE sql IMMUTABLE RETURN %L::text[];'
    'CREATE OR REPLACE FUNCTION pulse.list_settings() RETURNS text[] LANGUAGE sql STABLE '
    'RETURN ARRAY[current_user::text COLLATE "default", %s]',
    names, (SELECT string_agg(format(CASE name
        -- Drivers set it, and all positive values give the same text.
        WHEN 'extra_float_digits' THEN 'least(current_setting(%L)::int, 1)::text'
        ELSE 'current_setting(%L)' END, name), ', ') FROM unnest(names[2:]) AS name));
END $$;

-- Returns why a reload could change a row of pg_settings, or NULL.
CREATE OR REPLACE FUNCTION pulse.find_reload_problem(name text, source text) RETURNS text
LANGUAGE sql STABLE
RETURN CASE WHEN source IN ('default', 'environment variable', 'configuration file')
    AND lower(name COLLATE "C") = ANY (pulse.list_setting_names())
  THEN format('a reload of the configuration could change %1$s in this session; run "pulse postgres install" '
    'or "ALTER DATABASE %2$I SET %1$s FROM CURRENT", and open new connections', name, current_database()) END;

-- Only in version 6.
DROP FUNCTION IF EXISTS pulse.list_pinned_setting_names;

CREATE OR REPLACE FUNCTION pulse.find_unpinned_setting() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT min(pulse.find_reload_problem(name, source)) FROM pg_catalog.pg_settings);
END $$;

-- Makes the server's current value of each setting a default of the database, unless it has one.
-- It skips a setting that this session overrides, since the server's value is then unknown.
CREATE OR REPLACE FUNCTION pulse.pin_settings() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  setting_name text;
  has_iso_dates boolean := false;
BEGIN
  -- The JDBC driver overrides the style of DateStyle with ISO, but keeps the server's field order.
  IF has_table_privilege('pg_catalog.pg_file_settings', 'SELECT') THEN
    has_iso_dates := NOT EXISTS (SELECT FROM pg_catalog.pg_file_settings
      WHERE applied AND name ILIKE 'datestyle' AND setting ~* 'sql|postgres|german');
  END IF;
  FOR setting_name IN SELECT name FROM pg_catalog.pg_settings
      WHERE (pulse.find_reload_problem(name, source) IS NOT NULL OR name = 'DateStyle' AND has_iso_dates)
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
          WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
            AND setrole = 0 AND starts_with(assignment, name || '=')) LOOP
    EXECUTE format('ALTER DATABASE %I SET %I FROM CURRENT', current_database(), setting_name);
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  NULL; -- Each miss names the command, which the owner of the database can run.
END $$;

-- From PostgreSQL 17, a reload could turn off the tracking of DDL before any poll shows that.
CREATE OR REPLACE FUNCTION pulse.pin_event_triggers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('event_triggers', true) IS NOT NULL AND NOT EXISTS (
      SELECT FROM pg_catalog.pg_db_role_setting JOIN pg_catalog.pg_database ON pg_database.oid = setdatabase
      WHERE datname = current_database() AND setrole = 0 AND 'event_triggers=on' = ANY (setconfig)) THEN
    EXECUTE format('ALTER DATABASE %I SET event_triggers = on', current_database());
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  NULL; -- The poll checks the setting.
END $$;

-- Returns how to declare that every change of roles passes the barrier, or NULL if that is declared.
-- The database's default also counts for the sessions that began before it was set.
CREATE OR REPLACE FUNCTION pulse.find_missing_role_declaration() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN lower(coalesce(nullif(current_setting('pulse.trust_role_changes', true), ''), (
      SELECT split_part(assignment, '=', 2) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
      WHERE setdatabase = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
        AND setrole = 0 AND starts_with(assignment, 'pulse.trust_role_changes=')), '')) NOT IN ('on', 'true', 'yes', '1')
    THEN format('if you change roles and owners only through the write barrier, as with "pulse postgres exec", '
      'run: ALTER DATABASE %I SET pulse.trust_role_changes = on', current_database()) END;
END $$;

-- defaults has "NAME=VALUE" for each setting as RESET would leave it.
CREATE OR REPLACE FUNCTION pulse.get_defaults(OUT changed_settings text[], OUT defaults text[])
LANGUAGE plpgsql AS $$
DECLARE
  settings text[] := pulse.list_settings();
BEGIN
  -- pg_settings is slow, and omits the role. The exception undoes the reset.
  PERFORM set_config(name, NULL, true)
    FROM unnest('{session_authorization}' || pulse.list_setting_names()) AS name;
  SELECT coalesce(array_agg(name) FILTER (WHERE setting <> default_setting), '{}'),
      array_agg(name || '=' || default_setting)
    INTO changed_settings, defaults
    FROM unnest(pulse.list_setting_names(), settings, pulse.list_settings())
      AS entry(name, setting, default_setting);
  RAISE SQLSTATE 'PC001';
EXCEPTION WHEN SQLSTATE 'PC001' THEN
  RETURN;
END $$;

-- Names a setting that is not pinned, or that a new session would get otherwise from ALTER ROLE or
-- ALTER DATABASE, or returns NULL. A result would outlast the last session that gives it.
CREATE OR REPLACE FUNCTION pulse.find_outdated_default() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  default_sources CONSTANT text[] := '{global, database, user, database user}';
  entry record;
  problem text;
BEGIN
  FOR entry IN SELECT name, setting, source, (
        SELECT substr(assignment, length(name) + 2) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
        WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
          AND (setrole = 0 OR pg_get_userbyid(setrole) = session_user) AND starts_with(assignment, name || '=')
        ORDER BY setrole = 0, setdatabase = 0 LIMIT 1) AS new_value
      FROM pg_catalog.pg_settings
      WHERE lower(name COLLATE "C") = ANY (pulse.list_setting_names()) AND source NOT IN ('client', 'session') LOOP
    problem := coalesce(problem, pulse.find_reload_problem(entry.name, entry.source));
    -- set_config returns the canonical spelling. The exception undoes it.
    IF (CASE WHEN entry.new_value IS NULL THEN entry.source = ANY (default_sources)
        ELSE set_config(entry.name, entry.new_value, true) <> entry.setting END) THEN
      problem := format('the default of %s has changed since the session began', entry.name);
    END IF;
  END LOOP;
  RAISE SQLSTATE 'PC001';
EXCEPTION
  WHEN SQLSTATE 'PC001' THEN RETURN problem;
  WHEN invalid_parameter_value THEN RETURN SQLERRM;
END $$;
