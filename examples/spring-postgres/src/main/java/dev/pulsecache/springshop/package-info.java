/** Three Spring Boot services: storefront calls catalog directly and through promotions. */
package dev.pulsecache.springshop;
