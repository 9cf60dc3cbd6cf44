-- Catalog changes that fire no event trigger: those of roles, default settings and
-- event triggers, REASSIGN OWNED, and EXPLAIN ANALYZE CREATE TABLE AS.

-- The tracked tables, their partitions, and the permanent views.
CREATE OR REPLACE FUNCTION pulse.list_cacheable_relations() RETURNS TABLE (id oid, name name, row_version xid)
LANGUAGE sql STABLE AS $$
  SELECT oid, relname, xmin FROM pg_catalog.pg_class WHERE relpersistence = 'p' AND oid = ANY (ARRAY(
    SELECT tgrelid FROM pg_catalog.pg_trigger WHERE tgname = 'pulse_rows'
    UNION ALL SELECT ev_class FROM pg_catalog.pg_rewrite WHERE ev_class >= 16384))
$$;

-- The other relations with one of their names, which can hide them in a search_path.
CREATE OR REPLACE FUNCTION pulse.list_shadowing_relations() RETURNS TABLE (id oid, row_version xid)
LANGUAGE sql STABLE AS $$
  WITH cacheable AS (SELECT * FROM pulse.list_cacheable_relations())
  SELECT oid, xmin FROM pg_catalog.pg_class WHERE relname = ANY (ARRAY(SELECT name FROM cacheable))
    AND relpersistence <> 't' AND oid NOT IN (SELECT id FROM cacheable)
$$;

-- Whether the setting of PostgreSQL 17 is off in this session, or may be in another one. A session
-- that began before the installation follows the configuration file.
CREATE OR REPLACE FUNCTION pulse.are_event_triggers_off() RETURNS boolean LANGUAGE plpgsql STABLE
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('event_triggers', true) IS NULL THEN
    RETURN false;
  ELSIF has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE') THEN
    IF EXISTS (SELECT FROM pg_file_settings WHERE applied AND lower(name) = 'event_triggers' AND setting ~* '^(of|f|n|0)') THEN
      RETURN true;
    END IF;
  END IF;
  RETURN current_setting('event_triggers') = 'off' OR EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) AS assignment
    WHERE assignment ~* '^event_triggers=(of|f|n|0)'
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())));
END $$;

-- Hashes row versions, so a change that was undone shows too, unless it was a new membership.
CREATE OR REPLACE FUNCTION pulse.hash_catalog() RETURNS bigint LANGUAGE plpgsql STABLE
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  role_hash numeric;
BEGIN
  -- The administrator of a hosted database cannot read pg_authid.
  IF has_table_privilege('pg_authid', 'SELECT') THEN
    role_hash := (SELECT sum(hashtextextended(xmin::text, oid::bigint)) FROM pg_authid);
  ELSE
    role_hash := (SELECT sum(hashtextextended(concat(rolname, rolsuper, rolbypassrls, rolinherit), oid::bigint))
                  FROM pg_roles);
  END IF;
  RETURN (SELECT hashtextextended(concat(role_hash, ' ', sum(hashtextextended(entry, 0))), 0) FROM (
    SELECT concat_ws(' ', xmin, roleid, member) FROM pg_auth_members
    UNION ALL SELECT concat_ws(' ', xmin, oid, datdba) FROM pg_database WHERE datname = current_database()
    UNION ALL SELECT concat_ws(' ', xmin, setdatabase, setrole) FROM pg_db_role_setting
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_event_trigger WHERE starts_with(evtname, 'pulse_ddl_')
    UNION ALL SELECT 'event_triggers' WHERE pulse.are_event_triggers_off()
    UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass
    UNION ALL SELECT id::text FROM pulse.list_shadowing_relations()
    -- REASSIGN OWNED changes all objects of a role, so its oldest one stands for them.
    UNION ALL (SELECT DISTINCT ON (refobjid) concat_ws(' ', xmin, refobjid, objid) FROM pg_shdepend
      WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND deptype = 'o'
        AND (classid = 'pg_namespace'::regclass
             OR classid = 'pg_class'::regclass AND objid IN (SELECT id FROM pulse.list_cacheable_relations()))
      ORDER BY refobjid, objid)) AS entries(entry));
END $$;

-- Shows a query a membership that is granted and revoked between two polls, and a bypass of row
-- security that no poll has seen yet. The reader may lack the right to read these catalogs.
-- Every query calls it, so it has no search_path of its own, and every name must be qualified.
CREATE OR REPLACE FUNCTION pulse.hash_roles(reader name) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL RESTRICTED
SECURITY DEFINER AS $$
BEGIN
  RETURN (SELECT pg_catalog.sum(term) FROM (
    SELECT pg_catalog.hashint8(pg_catalog.hashoidextended(roleid, member::bigint)) FROM pg_catalog.pg_auth_members
    UNION ALL SELECT (rolsuper OR rolbypassrls)::int FROM pg_catalog.pg_roles
      WHERE rolname OPERATOR(pg_catalog.=) reader) AS terms(term));
END $$;

-- Identifies one start of one server. A physical copy has the same system identifier.
CREATE OR REPLACE FUNCTION pulse.get_start_id() RETURNS bigint LANGUAGE sql STABLE
RETURN hashtextextended(extract(epoch FROM pg_postmaster_start_time())::text, (pg_control_system()).system_identifier);

-- Changes with hash_catalog, with an upgrade, and when the server may have lost commits: after a
-- restart, a promotion or a restore.
CREATE OR REPLACE FUNCTION pulse.get_server_id() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hashtextextended(concat_ws(' ', pulse.get_version(), extract(epoch FROM pg_postmaster_start_time()),
    'pulse.installation'::regclass::oid), pulse.hash_catalog());
END $$;

-- Makes the running transaction invalidate every result if it made such a change, in whatever way.
-- The counters may include earlier transactions of the session, and an age of at most 0 later ones.
CREATE OR REPLACE FUNCTION pulse.mark_catalog_changes() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL OR current_setting('track_counts')::boolean AND NOT EXISTS (
      SELECT FROM unnest('{pg_authid, pg_auth_members, pg_db_role_setting, pg_shdepend, pg_class}'::regclass[]) AS id
      WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
        + pg_stat_get_xact_tuples_deleted(id) > 0) THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pulse.tracked_tables) AND (
      EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
        AND relation = ANY ('{pg_authid, pg_auth_members, pg_db_role_setting, pg_database}'::regclass[]))
      OR EXISTS (SELECT FROM pulse.list_shadowing_relations() WHERE age(row_version) <= 0)
      -- REASSIGN OWNED keeps no lock on a catalog.
      OR (NOT current_setting('track_counts')::boolean
          OR pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass)
            + pg_stat_get_xact_tuples_deleted('pg_shdepend'::regclass) > 0)
        AND (EXISTS (SELECT FROM pulse.list_cacheable_relations() WHERE age(row_version) <= 0)
             OR EXISTS (SELECT FROM pg_namespace WHERE age(xmin) <= 0 AND NOT starts_with(nspname, 'pg_')))) THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
END $$;
