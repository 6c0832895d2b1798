package isolate

import (
	"github.com/cellshift/cellshift/internal/cell/cellrole"
)

// createDatabaseSQL reads the locale columns through JSON, because their names differ between versions.
const createDatabaseSQL = `
SELECT concat(
    format('CREATE DATABASE %I TEMPLATE template0 OWNER %s ENCODING %L LC_COLLATE %L LC_CTYPE %L CONNECTION LIMIT %s',
           $1::text, datdba::regrole, pg_encoding_to_char(encoding), datcollate, datctype, datconnlimit),
    CASE datlocprovider WHEN 'i' THEN ' LOCALE_PROVIDER icu ICU_LOCALE ' WHEN 'b' THEN ' LOCALE_PROVIDER builtin BUILTIN_LOCALE ' ELSE ' LOCALE_PROVIDER libc' END,
    quote_literal(COALESCE(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale')),
    ' ICU_RULES ' || quote_literal(to_jsonb(d) ->> 'daticurules'),
    (SELECT ' TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace WHERE oid = dattablespace AND spcname <> 'pg_default'))
FROM pg_database d WHERE datname = current_database()`

// settingFormatSQL is the format of the statement that assigns option_name. Its arguments are that name, the value and the object to alter.
// It uses FROM CURRENT for the lists that a literal would turn into one element. Another parameter, such as role, must not be set in the session.
const settingFormatSQL = `CASE WHEN option_name IN ('search_path', 'temp_tablespaces', 'local_preload_libraries', 'session_preload_libraries')
    THEN 'SELECT pg_catalog.set_config(%1$L, %2$L, true); ALTER %3$s SET %1$I FROM CURRENT' ELSE 'ALTER %3$s SET %1$I = %2$L' END`

// copyPropertiesSQL copies the grants on the database, and its settings for all and for single roles.
const copyPropertiesSQL = `
SELECT statement FROM (
    SELECT 1, format('REVOKE ALL ON DATABASE %I FROM PUBLIC', $1::text)
    FROM pg_database WHERE datname = current_database() AND datacl IS NOT NULL
    UNION ALL
    SELECT 2, format('GRANT %s ON DATABASE %I TO %s%s', privilege_type, $1::text,
                     CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
    FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND NOT starts_with(grantee::regrole::text, '` + cellrole.NamePrefix + `')
    UNION ALL
    SELECT 3, format(` + settingFormatSQL + `, option_name, option_value, concat(CASE WHEN setrole <> 0 THEN format('ROLE %s IN ', setrole::regrole) END, format('DATABASE %I', $1::text)))
    FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, pg_options_to_table(setconfig) WHERE datname = current_database()
) AS property(step, statement) ORDER BY step`
